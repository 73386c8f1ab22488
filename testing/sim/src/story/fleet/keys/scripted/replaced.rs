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

    /// The worker then has yet to tell the coordinator of that cancel.
    fn go_back_to_a_cancel_that_was_replaced(&mut self, old: JobId) -> Told {
        self.instrument(0).out_of_reach = vec![self.instrument(HUB).identity.address()];
        let request = self.orders[&old].request.clone();
        self.world().tell_instrument(0, vec![ClientMessage::Cancel(request)]);
        self.idle(3)?;
        self.instrument(0).out_of_reach.clear();
        let backup = self.back_up();
        self.run_replacement(old)?;
        self.go_back(backup);
        Ok(())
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
    lab.go_back_to_a_cancel_that_was_replaced(old)?;
    lab.expect_no_second_run(old)
}

#[test]
fn a_replaced_job_does_not_free_its_keys_bare_form() -> Told {
    let (mut lab, key, old) = Lab::with_a_padded_job()?;
    lab.go_back_to_a_cancel_that_was_replaced(old)?;
    lab.calm()?;
    lab.idle(40)?;
    lab.expect_every_padding_taken(key)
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
