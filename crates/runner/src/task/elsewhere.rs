//! Tasks as a pool knows them: enough to check a request, and nothing that could be run.

use super::{DEFAULT_STOP_GRACE, Param, Task, Tasks};
use sealrun_protocol::{Amount, pool::Definition};

impl Tasks {
    pub fn definitions(&self, total: Amount) -> Vec<Definition> {
        let all = self.describe().into_iter().zip(self.0.values());
        all.map(|(info, task)| Definition {
            info,
            digest: task.digest(),
            resources: task.needs.map(|_| total),
        })
        .collect()
    }

    /// Leaves out a task that has a parameter of a later release's type.
    pub fn elsewhere<'a>(definitions: impl Iterator<Item = &'a Definition>) -> Self {
        Self(
            definitions
                .filter_map(|it| Some((it.info.name.clone(), without_command(it)?)))
                .collect(),
        )
    }
}

fn without_command(Definition { info, digest, .. }: &Definition) -> Option<Task> {
    let params = info.params.iter().map(|it| Some((it.name.clone(), Param::new(it.clone()).ok()?)));
    Some(Task {
        slots: None,
        needs: info.needs,
        require_key: info.require_key,
        pause_on_interrupt: None,
        readers: info.readers.clone(),
        description: info.description.clone(),
        command: Vec::new(),
        function: None,
        env: Default::default(),
        params: params.collect::<Option<_>>()?,
        outputs: Vec::new(),
        timeout: None,
        linger: None,
        daemons: None,
        rewinds: false,
        stop_grace: DEFAULT_STOP_GRACE,
        max_output: 0,
        expected_output: 0,
        stops_at_limit: true,
        reserve: None,
        covers: Default::default(),
        digest: *digest,
    })
}
