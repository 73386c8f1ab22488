//! Counts what a walk that follows links would meet, without walking a linked folder twice.
//!
//! Thirty folders that each link twice to the next hold a billion paths.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
};
use walkdir::WalkDir;

/// The files and folders at `root`, each once for every path to it. It stops at `limit`, and leaves
/// out what it cannot read.
pub fn paths_at(root: &Path, limit: usize) -> usize {
    let (mut walk, mut count) = (WalkDir::new(root).follow_links(true).into_iter(), 0);
    // The linked folders that are being walked, with their depths and the counts before them.
    let (mut open, mut sizes) = (Vec::<(usize, PathBuf, usize)>::new(), HashMap::new());
    while let Some(step) = walk.next().filter(|_| count < limit) {
        let Ok(step) = step else { continue };
        while let Some((_, folder, before)) = open.pop_if(|(depth, ..)| *depth >= step.depth()) {
            sizes.insert(folder, count - before);
        }
        if step.path_is_symlink()
            && step.file_type().is_dir()
            && let Ok(folder) = step.path().canonicalize()
        {
            if let Some(size) = sizes.get(&folder) {
                count += size;
                walk.skip_current_dir();
                continue;
            }
            open.push((step.depth(), folder, count));
        }
        count += 1;
    }
    count.min(limit)
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;
    use std::{fs, os::unix::fs::symlink};

    #[test]
    fn doubled_links_are_counted_as_a_walk_would_meet_them() {
        let dir = tempfile::tempdir().unwrap();
        let level = |depth: usize| dir.path().join(depth.to_string());
        for depth in 0..=30 {
            fs::create_dir_all(level(depth).join("plain")).unwrap();
            fs::write(level(depth).join("plain/file"), "").unwrap();
            for name in ["a", "b"].into_iter().filter(|_| depth > 0) {
                symlink(format!("../{}", depth - 1), level(depth).join(name)).unwrap();
            }
        }
        let walked = WalkDir::new(level(6)).follow_links(true).into_iter().count();
        assert_eq!([walked, 100], [usize::MAX, 100].map(|limit| paths_at(&level(6), limit)));
        assert_eq!(paths_at(&level(30), usize::MAX), 3 * ((1 << 31) - 1));
    }
}
