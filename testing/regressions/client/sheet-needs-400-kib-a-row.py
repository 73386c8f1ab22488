"""Each of 1,000 rows has an input, or a result, of 90 kB, which travels inside its request or outcome."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_sheet_needs_about_8_kib_of_memory_for_each_row():
    with Rig() as rig:
        size = 100 if CONTROL else 90_000
        tasks = shell_task("take", 'wc -c < "$1"', "reads") + shell_task(
            "give", f"head -c {size} /dev/urandom > qc.bin"
        )
        rig.add_worker("w", rig.add_user(), tasks=tasks)
        (rig.dir / "reads").write_bytes(os.urandom(size))
        peaks = {}
        for task, cell in (("take", "reads"), ("give", "")):
            sheet = rig.sheet(
                ["worker,task,key,reads"] + [f"w,{task},{task}{row},{cell}" for row in range(1000)]
            )
            _, status, usage = os.wait4(rig.spawn("batch", "batch", sheet).pid, 0)
            need(status == 0, f"the sheet ended with {status}")
            peaks[task] = usage.ru_maxrss >> 10
        need(
            max(peaks.values()) < 100,
            f"1,000 rows should take about 8 MiB more than none, but the peaks in MiB were {peaks}",
        )
        return peaks


main(globals())
