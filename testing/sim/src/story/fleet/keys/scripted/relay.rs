//! Nothing that befalls the relay, and nothing that it hides, starts a reagent.

use super::{ADA, HUB, Lab, Told};
use crate::world::{Confirmed, Stop, Who};
use sealrun_worker::Command;
use std::time::Duration;

#[test]
fn a_key_outlasts_a_relay_that_hides_its_run() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let past = lab.world().past();
    let key = lab.spend(0)?;
    lab.turn_off(0);
    lab.hide_all_since(&past);
    lab.expect_taken_in_the_end(1, key)
}

#[test]
fn a_key_outlasts_a_snapshot_of_one_node() -> Told {
    for how in [Stop::Kill, Stop::PowerLoss] {
        let mut lab = Lab::with_hub(0)?;
        let snapshot = lab.world().nodes[0].disk.copy();
        lab.world().nodes[2].deaf_until = Duration::MAX;
        let (key, world) = (lab.spend(0)?, lab.world());
        world.nodes[1].deaf_until = Duration::MAX;
        match how {
            Stop::Kill => world.roll_back_volume(0, &snapshot),
            Stop::PowerLoss => world.swap_mirror_disk(0, &snapshot),
        }
        world.nodes[2].deaf_until = Duration::ZERO;
        lab.expect_taken_in_the_end(1, key)?;
    }
    Ok(())
}

#[test]
fn a_key_outlasts_snapshots_of_every_node_while_its_worker_is_off() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let snapshots = Vec::from_iter(lab.world().nodes.iter().map(|node| node.disk.copy()));
    let key = lab.spend(0)?;
    lab.turn_off(0);
    (0..3).for_each(|node| lab.world().swap_mirror_disk(node, &snapshots[node]));
    lab.expect_taken_in_the_end(1, key)
}

#[test]
fn no_reboot_of_nodes_waits_for_a_worker_that_is_off() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let key = lab.spend(0)?;
    lab.turn_off(0);
    for nodes in [0..1, 1..2, 2..3, 0..2, 1..3, 0..3] {
        nodes.for_each(|node| lab.world().stop(Who::Node(node), Stop::PowerLoss));
        lab.idle(60)?;
        lab.spend(1)?;
    }
    lab.expect_taken(1, key)
}

#[test]
fn a_revocation_that_only_the_coordinator_has_stops_a_reagent() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let (key, user) = (lab.new_key(), lab.world().clients[0].user.address().to_string());
    lab.hold_in_queue(0, key)?;
    lab.fleet.edit(ADA, move |edit| edit.revoke(&user).map(|_| Confirmed::default()))?;
    lab.announce_to(HUB);
    lab.idle(2)?;
    lab.command(0, Command::Resume { pause: None, task: None });
    lab.idle(30)?;
    assert_eq!((lab.starts(key), lab.instrument(0).status().expect("it runs").queued), (0, 0));
    Ok(())
}
