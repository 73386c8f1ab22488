"""A program follows a home's jobs, or those shared with it, and is stopped now and then."""

from served import *


def events(rig, *flags, user="alice"):
    return [json.loads(line) for line in rig.cli("events", "--json", *flags, user=user).stdout.splitlines()]


def ends(found):
    return sorted(event["key"] for event in found if event["state"] == "succeeded")


def case_across_restarts_with_nobody_watching():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=A", "--key", "A")
        rig.cli("submit", "w", "spend", "tag=B", "seconds=held", "--key", "B")
        first = events(rig)
        need(ends(first) == ["A"] and first[-1]["key"] == "B", f"at first: {first}")
        # So many that B is no longer among the newest.
        keys = [f"K{number}" for number in range(200)]
        rig.cli("batch", rig.sheet(["worker,task,key,tag", *(f"w,spend,{key},{key}" for key in keys)]))
        rig.let_end("B")
        api, seen = Served(rig), []
        with api.open(f"/v1/events?follow=true&since={first[-1]['cursor']}") as stream:
            while len(ends(seen)) < 201:
                seen.append(json.loads(stream.readline()))
            rig.cli(
                "batch",
                rig.sheet(["worker,task,key,tag", *(f"w,spend,L{key},L{key}" for key in keys)], "more.csv"),
            )
            while len(ends(seen)) < 401:
                seen.append(json.loads(stream.readline()))
        need(ends(seen) == sorted(["B", *keys, *(f"L{key}" for key in keys)]), f"ends: {ends(seen)}")
        need(events(rig, "--since", seen[4]["cursor"]) == seen[5:], "the command gives other events")
        api.rig.kill("serve-alice"), shutil.rmtree(rig.dir / "alice/events")
        lost = rig.job("events", "--since", seen[-1]["cursor"])
        need(lost["error"]["code"] == "bad_cursor" and len(ends(events(rig))) == 402, f"after a loss: {lost}")


def case_following_sends_no_pending_request():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.kill("relay0")
        rig.cli("submit", "w", "spend", "tag=P", "--key", "P", "--wait", "1s", ok=False)
        rig.start_relay(0), rig.spawn("events", "events", "--follow", "--json")
        told = lambda: [json.loads(line) for line in (rig.dir / "events.out").read_text().split("\n")[:-1]]
        until(told, "the pending job's event", 60)
        rig.cli("submit", "w", "spend", "tag=Q", "--key", "Q")
        until(lambda: ends(told()) == ["Q"], "a later job's end", 60)
        need(rig.starts() == {"Q": 1}, f"starts: {dict(rig.starts())}")


def case_a_follower_is_cut_off_once_the_identity_is_replaced():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        with Served(rig).open("/v1/events?follow=true") as stream:
            rig.cli("rotate-key")
            with contextlib.suppress(http.client.IncompleteRead, ConnectionError):
                need(False, f"the stream ended as if it were whole: {stream.read()}")


def case_of_jobs_that_a_colleague_shares():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("lims")
        rig.cli("run", "w", "spend", "tag=A", "--key", "A", "--reader", "lims")
        first = events(rig, "--shared", user="lims")
        rig.cli("run", "w", "spend", "tag=X", "--key", "private")
        rig.cli("run", "w", "spend", "tag=B", "--key", "B", "--reader", "lims")
        later = events(rig, "--shared", "--since", first[-1]["cursor"], user="lims")
        need((ends(first), ends(later)) == (["A"], ["B"]), f"it told of {first} and {later}")


main(globals())
