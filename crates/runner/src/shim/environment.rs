//! A launch's arguments and variables, once its workspace is known.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Component, Path};

use crate::folders::{HOME, INPUTS, OUT, TMP};
use crate::task::INPUTS_TOKEN;
use crate::{Launch, os};

const OWN_VARIABLES: usize = 9;

pub struct Environment {
    account: String,
}

impl Environment {
    /// A container's account may have only a number.
    pub fn new() -> Self {
        let user = rustix::process::geteuid().as_raw();
        Self { account: os::account_name(user).unwrap_or_else(|| user.to_string()) }
    }

    /// The arguments, and the variables as `NAME=value`.
    pub fn fill(
        &self,
        launch: &Launch,
        workspace: &Path,
        number: u16,
    ) -> (Vec<String>, Vec<String>) {
        let (links, workspace) = (folder_links(launch, workspace), workspace.to_string_lossy());
        let fill = |text: &String| {
            if !text.contains(INPUTS_TOKEN) {
                return text.clone();
            }
            let mut parts = text.split(INPUTS_TOKEN);
            let mut filled = parts.next().unwrap_or_default().to_owned();
            for part in parts {
                let (folder, rest) = part[1..].split_at(part[1..].find('/').unwrap_or(0));
                let folder = links.get(folder).map_or(folder, String::as_str);
                filled.extend([&workspace, "/", INPUTS, "/", folder, rest]);
            }
            filled
        };
        let mut env = Vec::with_capacity(launch.env.len() + OWN_VARIABLES);
        env.extend(launch.env.iter().map(fill));
        // The task's own `env` wins.
        let mut set = |name: &str, value: &[&str]| {
            let is_it = |own: &String| own.strip_prefix(name).is_some_and(|it| it.starts_with('='));
            if !launch.env.iter().any(is_it) {
                // With room for the zero that ends it.
                let bytes = name.len() + value.iter().map(|part| part.len()).sum::<usize>() + 2;
                let mut entry = String::with_capacity(bytes);
                entry.extend([name, "="].iter().chain(value).copied());
                env.push(entry);
            }
        };
        set("SEALRUN_JOB_ID", &[&launch.job.to_string()]);
        set("SEALRUN_SLOT", &[&number.to_string()]);
        // No variable can hold a zero byte.
        set("SEALRUN_USER", &[&launch.user.replace('\0', "")]);
        set("SEALRUN_KEY", &[&launch.key.as_deref().unwrap_or_default().replace('\0', "")]);
        for (name, part) in [("SEALRUN_OUT", OUT), ("HOME", HOME), ("TMPDIR", TMP)] {
            set(name, &[&workspace, "/", part]);
        }
        ["LOGNAME", "USER"].iter().for_each(|name| set(name, &[&self.account]));
        (launch.args.iter().map(fill).collect(), env)
    }
}

/// Files that came from one folder share one parameter's, and the others' are links to it. This
/// gives each link's name and target.
fn folder_links(launch: &Launch, workspace: &Path) -> BTreeMap<String, String> {
    let resolve = |file: &String| {
        let folder = file.split_once('/')?.0;
        let target = fs::read_link(workspace.join(INPUTS).join(folder)).ok()?;
        let is_plain = target.components().all(|part| matches!(part, Component::Normal(_)));
        let target = target.to_str().filter(|_| is_plain)?;
        Some((folder.into(), target.into()))
    };
    launch.input_files.iter().filter_map(resolve).collect()
}
