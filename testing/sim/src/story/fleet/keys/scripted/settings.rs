//! Old files and restored folders, around a worker's joining.

use super::{ADA, HUB, Lab, Told};
use crate::world::{Stop, Who};

#[test]
fn a_restored_workers_start_keeps_its_new_ticket() -> Told {
    let mut lab = Lab::with_workers(0, &[1, HUB])?;
    let (key, backup) = (lab.spend(1)?, lab.instrument(0).copy());
    lab.instrument(0).settings += "# Serviced.\n";
    lab.restart(0)?;
    lab.turn_off(0);
    lab.restore(0, backup);
    lab.enrol(ADA, 0)?;
    lab.turn_on(0);
    lab.idle(30)?;
    lab.expect_taken(0, key)
}

#[test]
fn an_old_file_takes_no_worker_back_to_a_former_ticket() -> Told {
    let mut lab = Lab::with_workers(0, &[0, HUB])?;
    let old = lab.instrument(0).settings.clone();
    lab.fleet.edit(ADA, |edit| edit.remove_worker("seq0").map(|()| Default::default()))?;
    lab.make_ticket(ADA, 1)?;
    lab.use_ticket_of(1, 0)?;
    lab.idle(10)?;
    let new = std::mem::replace(&mut lab.instrument(0).settings, old);
    lab.restart(0)?;
    assert_eq!(lab.instrument(0).settings, new);
    Ok(())
}

#[test]
fn a_worker_that_is_forced_out_frees_its_keys_later() -> Told {
    (0..4).try_for_each(|seed| Lab::with_hub(seed)?.leave_with_a_claim(HUB))
}

impl Lab {
    fn restart(&mut self, at: usize) -> Told {
        self.world().stop(Who::Instrument(at), Stop::Kill);
        self.turn_on(at);
        self.idle(30)
    }
}
