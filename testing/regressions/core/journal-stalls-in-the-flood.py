"""An outage ends with 300,000 requests at once. It takes the whole machine and 13 GB, so it runs only on request."""

from rig import *

if not os.environ.get("WHOLE_MACHINE"):
    print("set WHOLE_MACHINE=1, and run it alone")
    sys.exit(77)


def case_no_journal_stalls_for_a_second():
    flood = [BINARY.with_name("sealrun-lab"), "flood", "--crash-hot", "--history", "30000"]
    done = subprocess.run(flood, stdout=subprocess.PIPE, text=True)
    need(json.loads(done.stdout)["verdict"] == "pass", done.stdout)


main(globals())
