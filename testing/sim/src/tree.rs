//! What a folder holds, written and read with none of the product's code.

use crate::dice::Dice;
use std::{
    collections::BTreeMap,
    ffi::OsStr,
    fs::{self, File},
    io::{self, Write},
    os::unix::{
        ffi::OsStrExt,
        fs::{OpenOptionsExt, PermissionsExt, symlink},
    },
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

/// Among them are names that other systems cannot hold, and those of the streams.
const NAMES: [&[u8]; 12] = [
    b"calls.vcf",
    b"Calls.vcf",
    b"reads/R1.fastq",
    b"reads/deep/R2.fastq",
    b"stdout",
    b"aux.txt",
    b"a:b?",
    b"ends in a dot.",
    b"Zo\xc3\xab",
    b"Zoe\xcc\x88",
    b"not UTF-8 \xff",
    b".hidden",
];

#[derive(Clone, Default, PartialEq, Eq)]
pub struct Tree(pub BTreeMap<PathBuf, Node>);

#[derive(Clone, PartialEq, Eq)]
pub enum Node {
    /// With whether it is a program.
    File(Vec<u8>, bool),
    Link(PathBuf),
    EmptyFolder,
}

impl Tree {
    /// A few small files, and one of each of these sizes.
    pub fn random(sizes: &[usize], dice: &mut Dice) -> Self {
        let mut tree = Self::default();
        for _ in 0..1 + dice.below(5) {
            let len = dice.pick(&[0, 1, 700, 5000]);
            let file = Node::File(noise(len, dice), dice.percent(20));
            tree.0.insert(OsStr::from_bytes(dice.pick(&NAMES)).into(), file);
        }
        for (index, &len) in sizes.iter().enumerate() {
            tree.0.insert(format!("data/{index}.bam").into(), Node::File(noise(len, dice), false));
        }
        tree.0.extend(dice.percent(30).then(|| ("empty".into(), Node::EmptyFolder)));
        tree
    }

    /// Each file is newer than the last, whatever the clock's grain.
    pub fn write(&self, root: &Path) -> io::Result<()> {
        for (age, (path, node)) in (1..).zip(&self.0) {
            let path = root.join(path);
            fs::create_dir_all(path.parent().expect("it is under the root"))?;
            match node {
                Node::File(bytes, is_program) => {
                    let mode = if *is_program { 0o755 } else { 0o644 };
                    let mut file =
                        File::options().write(true).create_new(true).mode(mode).open(path)?;
                    file.write_all(bytes)?;
                    file.set_modified(UNIX_EPOCH + Duration::from_secs(10 * age))?;
                }
                Node::Link(target) => symlink(target, path)?,
                Node::EmptyFolder => fs::create_dir(path)?,
            }
        }
        Ok(())
    }

    /// It is empty if the folder is missing. Sealrun's own hidden files are left out.
    pub fn read(root: &Path) -> io::Result<Self> {
        let (mut tree, mut folders) =
            (Self::default(), Vec::from_iter(root.exists().then(PathBuf::new)));
        while let Some(folder) = folders.pop() {
            let entries = fs::read_dir(root.join(&folder))?.collect::<io::Result<Vec<_>>>()?;
            if entries.is_empty() && folder.file_name().is_some() {
                tree.0.insert(folder.clone(), Node::EmptyFolder);
            }
            for entry in
                entries.iter().filter(|it| !it.file_name().as_bytes().starts_with(b".sealrun"))
            {
                let (path, facts) = (folder.join(entry.file_name()), entry.metadata()?);
                if facts.is_dir() {
                    folders.push(path);
                } else if facts.is_symlink() {
                    tree.0.insert(path, Node::Link(fs::read_link(entry.path())?));
                } else {
                    let is_program = facts.permissions().mode() & 0o100 != 0;
                    tree.0.insert(path, Node::File(fs::read(entry.path())?, is_program));
                }
            }
        }
        Ok(tree)
    }
}

/// Its period is prime, so bytes that land at another offset differ.
pub fn noise(len: usize, dice: &mut Dice) -> Vec<u8> {
    let mut bytes = dice.rng().bytes::<1021>().repeat(len.div_ceil(1021));
    bytes.truncate(len);
    bytes
}
