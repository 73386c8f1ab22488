//! Stories of a worker's settings.

use super::WORKER;
use crate::{
    Promise, Violation,
    story::{Story, questions::require},
    world::Stop,
};
use std::time::Duration;

impl Story {
    fn expect_max_keys(&mut self, max_keys: usize) -> Result<(), Violation> {
        self.calm()?;
        let found = self.world.status(0).map(|status| status.max_keys);
        require(found == Some(max_keys), Promise::Truth, format!("max_keys is {found:?}"))
    }
}

#[test]
fn an_edit_of_a_restored_file_does_not_replace_newer_settings() -> Result<(), Violation> {
    let mut story = Story::settled(0)?;
    let backup = story.world.copies[0].as_ref().expect("it is the only one").site.copy();
    story.world.add_setting(0, "max_keys = 500");
    story.expect_max_keys(500)?;
    story.world.restore_in_place(0, backup);
    story.world.add_setting(0, "max_keys = 700");
    story.expect_max_keys(500)
}

#[test]
fn an_edit_after_a_reload_that_a_power_cut_undid_is_applied() -> Result<(), Violation> {
    // In some of them, the record reaches no disk.
    for seed in 0..12 {
        let mut story = Story::settled(seed)?;
        story.world.add_setting(0, "max_keys = 500");
        story.world.stop(WORKER, Stop::PowerLoss);
        story.world.add_setting(0, "max_keys = 700");
        story.expect_max_keys(700)?;
    }
    Ok(())
}

#[test]
fn an_old_copy_that_counted_more_reloads_does_not_replace_newer_settings() -> Result<(), Violation>
{
    let mut story = Story::settled(0)?;
    let site = |story: &Story| story.world.copies[0].as_ref().expect("the only one").site.copy();
    let common = site(&story);
    story.world.nodes.iter_mut().for_each(|node| node.deaf_until = Duration::MAX);
    for line in ["max_keys = 600", "max_keys = 700"] {
        story.world.add_setting(0, line);
        story.world.run_for(Duration::from_secs(1))?;
    }
    let old = site(&story);
    story.world.restore_in_place(0, common);
    story.calm()?;
    story.world.add_setting(0, "max_keys = 500");
    story.expect_max_keys(500)?;
    story.world.restore_in_place(0, old);
    story.expect_max_keys(500)
}

#[test]
fn only_a_reload_removes_require_key() -> Result<(), Violation> {
    let edit = |max_keys: usize, require_key: bool| {
        format!(
            "max_keys = {max_keys}\ntasks.pcr = {{ command = ['/pcr'], require_key = {require_key} }}"
        )
    };
    let mut story = Story::settled(0)?;
    story.world.add_setting(0, &edit(500, true));
    story.expect_max_keys(500)?;
    story.world.stop(WORKER, Stop::Kill);
    story.world.add_setting(0, &edit(700, false));
    story.expect_max_keys(500)?;
    story.world.add_setting(0, &edit(700, false));
    story.expect_max_keys(700)
}
