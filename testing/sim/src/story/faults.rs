//! Faults that may come in any number at once, since none of them takes away what was synced.

use super::{DAY, HOUR, Story};
use crate::world::{CLIENTS, Stop, Trap, Weather, Who};
use std::time::Duration;

const MINUTE_MS: i64 = 60_000;
const YEAR_MS: i64 = 365 * 24 * 60 * MINUTE_MS;

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    StopAny,
    StopWorker,
    Trap,
    Pause,
    Partition,
    CutMirror,
    HangUp,
    Replay,
    SlowDisk,
    FailSync,
    FailWrite,
    FillDisk,
    OutputErrors,
    Clock,
    Leap,
    Cluster,
    Rush,
}

impl Story {
    /// A few kinds at a time go deeper than all kinds at once.
    pub(super) fn choose_faults(&mut self) -> Vec<Fault> {
        use Fault::*;
        let all = [
            StopAny,
            StopAny,
            StopWorker,
            StopWorker,
            Trap,
            Trap,
            Pause,
            Partition,
            Partition,
            CutMirror,
            CutMirror,
            HangUp,
            Replay,
            SlowDisk,
            FailSync,
            FailWrite,
            FillDisk,
            Clock,
            Leap,
            Cluster,
            OutputErrors,
            OutputErrors,
            Rush,
        ];
        (0..2 + self.world.dice.below(7)).map(|_| self.world.dice.pick(&all)).collect()
    }

    pub(super) fn choose_weather(&mut self) -> Weather {
        let dice = &mut self.world.dice;
        Weather {
            lose: dice.pick(&[0, 0, 1, 5, 20]),
            repeat: dice.pick(&[0, 0, 2, 10]),
            hold: dice.pick(&[0, 0, 2, 10]),
            alter: dice.pick(&[0, 0, 0, 3]),
            latency: Duration::from_millis(dice.pick(&[0, 0, 2, 20])),
        }
    }

    /// A crowd comes or goes at one node. It never answers, so its line moves only as turns expire.
    fn meet_a_rush(&mut self, node: usize) {
        if self.world.dice.percent(20) {
            return self.world.disperse_crowd(node);
        }
        let count = self.world.dice.pick(&[20, 20, 120]);
        self.world.gather_crowd(node, "", count);
        // Only a sweep's results are held.
        let client = self.world.dice.below(CLIENTS);
        if self.world.is_awake(Who::Client(client)) {
            let sweep = ["quick", "slow", "quick", "slow"].map(|task| self.draft(task));
            self.world.submit(client, sweep.into());
        }
    }

    pub(super) fn cause(&mut self, fault: Fault) {
        let world = &mut self.world;
        let everyone = world.everyone();
        let anyone = world.dice.pick(&everyone);
        let node = world.dice.below(world.nodes.len());
        let copy = world.dice.any(Vec::from_iter(world.installed()));
        let index = copy.expect("one copy always exists");
        let copy = Who::Copy(index);
        let server = world.dice.pick(&[Who::Node(node), copy]);
        let disk = world.disk(server).expect("servers have disks");
        let (time, how) =
            (world.dice.millis(50, 6000), world.dice.pick(&[Stop::Kill, Stop::PowerLoss]));
        tracing::debug!("{fault:?}: {anyone:?} or {server:?} or node {node}, {time:?}");
        world.report.count(fault.name());
        match fault {
            Fault::StopAny => world.stop(anyone, how),
            Fault::StopWorker if world.dice.percent(20) => world.stop_gently(index),
            Fault::StopWorker => world.stop(copy, how),
            Fault::Trap => {
                world.trap =
                    Some(world.dice.pick(&[Trap::Spawn, Trap::Reply, Trap::Append, Trap::DiskOp]))
            }
            Fault::Pause => world[anyone].paused_until = world.now + time,
            Fault::Partition => {
                let one_way = world.dice.percent(30);
                let (inside, outside): (Vec<_>, Vec<_>) =
                    everyone.into_iter().partition(|&who| who == server || world.dice.percent(25));
                for (&a, &b) in inside.iter().flat_map(|a| outside.iter().map(move |b| (a, b))) {
                    let (from, to) = if how == Stop::Kill { (a, b) } else { (b, a) };
                    world.cut(from, to, time);
                    if !one_way {
                        world.cut(to, from, time);
                    }
                }
            }
            Fault::CutMirror if world.dice.percent(70) => {
                world.nodes[node].deaf_until = world.now + time
            }
            Fault::CutMirror => world.nodes[node].mute_until = world.now + time,
            Fault::HangUp => world.hang_up(anyone),
            Fault::Replay => world.replay(),
            Fault::SlowDisk => world[server].slow_disk_until = world.now + time,
            Fault::FailSync => disk.fail_next_sync(),
            Fault::FailWrite => disk.fail_after(world.dice.below(12) as u64),
            Fault::OutputErrors => world[copy].io_errors_until = world.now + time,
            Fault::FillDisk => {
                let disk = world.disk(anyone).filter(|_| world.dice.percent(30)).unwrap_or(disk);
                let room = world.dice.pick(&[None, Some(0), Some(500), Some(20_000), Some(70_000)]);
                disk.set_capacity(room.map(|room| disk.used_bytes() + room));
            }
            Fault::Clock => {
                let sizes = [0, 0, 1000, 5 * MINUTE_MS, 17 * MINUTE_MS, YEAR_MS];
                let skew_ms = world.dice.pick(&sizes) * world.dice.pick(&[1, -1]);
                let who = world.dice.pick(&[anyone, copy]);
                world[who].skew_ms = skew_ms;
            }
            Fault::Leap => {
                let time =
                    world.dice.pick(&[HOUR / 60, HOUR / 5, HOUR / 5, 2 * HOUR, 7 * HOUR, 4 * DAY]);
                world.leap(time);
            }
            Fault::Cluster if world.dice.percent(40) => world.add_node(),
            Fault::Cluster => {
                world.set_draining(node, !world.nodes[node].draining);
                self.may_have_few_members = true;
                // Damage that nobody has found yet may now be that of a sole member.
                world.epoch_may_change |= world.nodes.iter().any(|node| node.is_damaged);
            }
            Fault::Rush => self.meet_a_rush(node),
        }
    }
}

impl Fault {
    fn name(self) -> &'static str {
        match self {
            Self::StopAny | Self::StopWorker => "fault: kill or power loss",
            Self::Trap => "fault: power loss after a spawn, reply, append or disk operation",
            Self::Pause => "fault: pause",
            Self::Partition | Self::CutMirror | Self::HangUp => "fault: partition or cut",
            Self::Replay => "fault: replayed session",
            Self::SlowDisk => "fault: slow disk",
            Self::FailSync | Self::FailWrite => "fault: failed sync or write",
            Self::OutputErrors => "fault: I/O errors on output",
            Self::FillDisk => "fault: full disk",
            Self::Clock => "fault: clock skew or jump",
            Self::Leap => "fault: leap of time",
            Self::Cluster => "fault: node added or drained",
            Self::Rush => "fault: a rush at the relay",
        }
    }
}
