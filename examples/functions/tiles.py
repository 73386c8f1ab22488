"""The module that the worker approves. It is imported once for each slot."""

from pathlib import Path

import numpy


def brightness(tile: Path, floor: int) -> dict[str, object]:
    pixels = numpy.load(tile)
    mask = pixels > floor
    return {"bright": mask.sum(), "mask": mask}
