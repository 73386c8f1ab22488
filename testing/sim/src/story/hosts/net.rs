//! Connects processes as a relay does, and loses what it is told to.

use super::process::{Core, Process, Role};
use crate::dice::Dice;
use sealrun_protocol::{
    Address, PublicKeys,
    route::{Datagram, Delivery, LinkCommand, LinkEvent, MirrorInfo, Route},
};
use sealrun_storage::fake::FakeDisk;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

#[derive(Default)]
pub struct Net {
    pub now: Duration,
    /// By connection, of which the newest has the highest number.
    pub processes: BTreeMap<u64, Process>,
    pub directory: BTreeMap<Address, PublicKeys>,
    pub mirrors: Vec<MirrorInfo>,
    /// Nothing passes between these machines.
    pub cuts: BTreeSet<(usize, usize)>,
    /// Of what this machine sends, only the datagrams with no data arrive.
    pub sends_no_data: Option<usize>,
    pub loss_percent: usize,
    connections: u64,
}

impl Net {
    pub fn connect(
        &mut self,
        (machine, role): (usize, Role),
        core: Core,
        disk: FakeDisk,
        serves: Option<Address>,
    ) -> u64 {
        let inbox = vec![(self.now, LinkEvent::Up)];
        self.connections += 1;
        let process = Process { machine, role, core, disk, serves, inbox, wake_at: None };
        self.processes.insert(self.connections, process);
        self.connections
    }

    pub fn cut(&mut self, machine: usize, from: impl IntoIterator<Item = usize>) {
        let others = from.into_iter().filter(|&it| it != machine);
        self.cuts.extend(others.flat_map(|other| [(machine, other), (other, machine)]));
    }

    pub fn carry(&mut self, sender: u64, command: LinkCommand, dice: &mut Dice) {
        match command {
            LinkCommand::Send(Datagram { to, data }) => {
                for (route, head) in to {
                    let from = Route::Back { node: 0, connection: sender };
                    let delivery = LinkEvent::Delivery(Delivery { from, head, data: data.clone() });
                    let (to, event) = match route {
                        Route::Part { .. } => continue,
                        Route::Back { connection, .. } => (connection, delivery),
                        Route::Service { address, .. } => {
                            let newest =
                                self.processes.iter().rfind(|it| it.1.serves == Some(address));
                            newest.map_or((sender, LinkEvent::Absent(address)), |it| {
                                (*it.0, delivery)
                            })
                        }
                    };
                    self.deliver(sender, to, event, dice);
                }
            }
            LinkCommand::ListMirrors => {
                self.deliver(sender, sender, LinkEvent::Mirrors(self.mirrors.clone()), dice);
            }
            LinkCommand::Publish(keys) => _ = self.directory.insert(keys.address(), keys),
            LinkCommand::Lookup(address) => {
                let keys = self.directory.get(&address).cloned();
                self.deliver(
                    sender,
                    sender,
                    keys.map_or(LinkEvent::Absent(address), LinkEvent::Keys),
                    dice,
                );
            }
            LinkCommand::Backlog(_) => {}
        }
    }

    fn deliver(&mut self, sender: u64, to: u64, event: LinkEvent, dice: &mut Dice) {
        let from = self.processes[&sender].machine;
        let Some(process) = self.processes.get_mut(&to) else { return };
        let has_data = matches!(&event, LinkEvent::Delivery(it) if !it.data.is_empty());
        if has_data && self.sends_no_data == Some(from) {
            return;
        }
        if self.cuts.contains(&(from, process.machine)) || dice.percent(self.loss_percent) {
            return;
        }
        if dice.percent(self.loss_percent) {
            process.inbox.push((self.now + dice.millis(20, 20_000), event.clone()));
        }
        process.inbox.push((self.now + dice.millis(1, 30), event));
    }
}
