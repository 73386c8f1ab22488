//! A task's `daemons`, and advice for tasks that seem to need some. No verdict rests on the advice.

use std::fs;
use std::path::Path;

const MAX_DAEMONS: usize = 64;
const MAX_NAME_BYTES: usize = 255;
const MAX_SCRIPT_BYTES: u64 = 1 << 20;
/// Ways to leave a process, or to stop one so that the job fails.
const SIGNS: [&str; 9] = [
    "kill -9",
    "kill -KILL",
    "kill -s KILL",
    "pkill ",
    "killall ",
    "nohup ",
    "setsid ",
    "disown",
    "--daemon",
];

pub fn check(daemons: &[String]) -> Result<(), String> {
    if daemons.len() > MAX_DAEMONS {
        return Err(format!("`daemons` can name at most {MAX_DAEMONS} programs"));
    }
    let is_bad = |it: &&String| it.is_empty() || it.len() > MAX_NAME_BYTES || it.starts_with('/');
    daemons.iter().find(is_bad).map_or(Ok(()), |name| {
        Err(format!("`daemons` takes programs' names as `ps -e` shows them, and not {name:?}"))
    })
}

/// Looks in a command's words, and in the scripts that they name by full paths.
pub fn sign_in(command: impl Iterator<Item = String>) -> Option<&'static str> {
    let mut texts = command.flat_map(|word| [script(word.as_ref()), Some(word)]).flatten();
    texts.find_map(|text| {
        let leaves_cluster = text.contains("makeCluster") && !text.contains("stopCluster");
        let sign = SIGNS.into_iter().find(|sign| text.contains(sign));
        sign.map(str::trim_end).or(leaves_cluster.then_some("makeCluster"))
    })
}

fn script(path: &Path) -> Option<String> {
    let found = path.metadata().ok().filter(|_| path.is_absolute())?;
    (found.is_file() && found.len() <= MAX_SCRIPT_BYTES).then(|| fs::read_to_string(path).ok())?
}
