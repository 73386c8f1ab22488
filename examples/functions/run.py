#!/usr/bin/env python3
"""Cuts an image into tiles, and has a worker or a pool look at each: `run.py WORKER`."""

import sys

import numpy
import sealrun

image = numpy.random.default_rng().integers(256, size=(512, 512), dtype=numpy.uint8)
tiles = [tile for row in numpy.vsplit(image, 8) for tile in numpy.hsplit(row, 8)]

with sealrun.Executor(sys.argv[1]) as executor:
    values = list(executor.map("brightness", ({"tile": tile, "floor": 200} for tile in tiles)))

mask = numpy.block([[value["mask"] for value in values[at : at + 8]] for at in range(0, 64, 8)])
assert numpy.array_equal(mask, image > 200)
print(sum(value["bright"] for value in values), "bright pixels")
