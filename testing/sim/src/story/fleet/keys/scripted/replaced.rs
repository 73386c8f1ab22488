//! A worker goes back with its mirrors, to a job whose replacement has run.

use super::{HUB, Lab, Told};
use crate::world::{Instrument, Past};
use sealrun_protocol::{JobId, message::ClientMessage};
use sealrun_worker::Config;

impl Lab {
    fn back_up(&mut self) -> (Past, Instrument) {
        (self.world().past(), self.instrument(0).copy())
    }

    fn run_replacement(&mut self, old: JobId) -> Told {
        self.finish()?;
        self.calm()?;
        self.replace(old);
        self.finish()?;
        self.expect_start(self.orders[&old].key, "its replacement did not run")
    }

    fn go_back(&mut self, (past, backup): (Past, Instrument)) {
        self.restore(0, backup);
        self.hide_all_since(&past);
    }

    fn expect_no_second_run(&mut self, old: JobId) -> Told {
        self.calm()?;
        self.idle(40)?;
        let key = self.orders[&old].key;
        self.replace(old);
        self.finish()?;
        self.expect_taken(1, key)?;
        assert_eq!(self.starts(key), 1);
        Ok(())
    }
}

#[test]
fn a_replaced_job_does_not_free_its_key_again() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let key = lab.new_key();
    let old = lab.hold_in_queue(0, key)?;
    lab.instrument(0).out_of_reach = vec![lab.instrument(HUB).identity.address()];
    let request = lab.orders[&old].request.clone();
    lab.world().tell_instrument(0, vec![ClientMessage::Cancel(request)]);
    lab.idle(3)?;
    lab.instrument(0).out_of_reach.clear();
    let backup = lab.back_up();
    lab.run_replacement(old)?;
    lab.go_back(backup);
    lab.expect_no_second_run(old)
}

#[test]
fn an_upload_does_not_free_the_key_of_a_replaced_job() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let key = lab.new_key();
    let old = lab.cancel_in_queue(key)?;
    let backup = lab.back_up();
    lab.run_replacement(old)?;
    lab.go_back(backup);
    lab.calm()?;
    lab.instrument(0).settings += "\n[tasks.added]\ncommand = ['true']\nrequire_key = true\n";
    let config = Config::parse(&lab.instrument(0).settings).expect("valid");
    lab.world().step_instrument(0, |worker, _| worker.handle_config(config));
    lab.expect_no_second_run(old)
}

#[test]
fn a_replaced_job_that_is_back_in_the_queue_does_not_start() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let key = lab.new_key();
    let old = lab.hold_in_queue(0, key)?;
    let backup = lab.back_up();
    lab.cancel(old);
    lab.run_replacement(old)?;
    lab.go_back(backup);
    lab.expect_no_second_run(old)
}
