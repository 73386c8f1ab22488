//! Input files, and saving results.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use crate::harness::{Lab, eventually};

const TASKS: &str = r#"
[tasks.view]
command = ["sh", "-c", 'cat "$1.bai"; [ -x "$1" ] && echo " runs"; echo >> "$0"', "{count}", "{bam}", "{bai}"]
params.count = { type = "string" }
params.bam = { type = "file" }
params.bai = { type = "file", optional = true }
"#;

fn lab() -> Lab {
    let lab = Lab::start();
    lab.add_tasks(TASKS);
    lab.run("worker reload --dir lab").exits(0);
    lab
}

fn spools(lab: &Lab) -> Vec<String> {
    let files = fs::read_dir(lab.path("owner/spool")).into_iter().flatten();
    files.map(|file| file.unwrap().file_name().into_string().unwrap()).collect()
}

#[test]
fn an_index_lies_beside_its_file_and_metadata_is_no_conflict() {
    let lab = lab();
    for (name, len) in [("small", 10), ("large", 200_000)] {
        let [bam, count] =
            [format!("{name}/s.bam"), format!("{name}.used")].map(|it| lab.path(&it));
        lab.write(&format!("{name}/s.bam"), vec![0; len]);
        lab.write(&format!("{name}/s.bam.bai"), "index");
        lab.write("far/s.bam.bai", "index");
        fs::set_permissions(&bam, fs::Permissions::from_mode(0o755)).unwrap();
        let run = |folder| {
            let (bam, count) = (bam.display(), count.display());
            lab.run(&format!(
                "run lab view count={count} bam={bam} bai={folder}/s.bam.bai --key {name}"
            ))
        };
        run(name).exits(0).prints("index runs");
        fs::set_permissions(&bam, fs::Permissions::from_mode(0o644)).unwrap();
        run("far").exits(0).prints("index runs");
        assert_eq!(lab.uses(name), 1);
        lab.write("far/s.bam.bai", "other");
        run("far").exits(16);
    }
}

#[test]
fn a_row_without_a_key_is_the_same_work_after_a_change_of_mode() {
    let lab = lab();
    lab.write("s.bam", "reads");
    lab.write(
        "s.csv",
        format!("worker,task,count,bam,bai\nlab,view,{},s.bam,\n", lab.path("a.used").display()),
    );
    for mode in [0o755, 0o644, 0o700] {
        fs::set_permissions(lab.path("s.bam"), fs::Permissions::from_mode(mode)).unwrap();
        lab.run("batch s.csv").exits(0);
    }
    assert_eq!(lab.uses("a"), 1);
}

#[test]
fn an_input_folder_of_links_arrives_as_files() {
    let lab = Lab::start();
    lab.write("run/L1.fq", "ACGT");
    fs::create_dir(lab.path("reads")).unwrap();
    symlink(lab.path("run/L1.fq"), lab.path("reads/L1.fq")).unwrap();
    lab.run("run lab copy input=reads --out got").exits(0);
    assert!(!lab.path("got/copy/L1.fq").is_symlink());
    assert_eq!(lab.read("got/copy/L1.fq"), "ACGT");
}

#[test]
fn an_expired_request_leaves_no_sealed_inputs_and_spends_no_key() {
    let lab = Lab::start();
    lab.write("owner/spool/abandoned.part", "-");
    lab.write("owner/spool/abandoned.segment", "half sealed");
    for byte in [b'A', b'A', b'B'] {
        lab.write("reads", vec![byte; 2 << 20]);
        lab.run("run lab copy input=reads --key K --ttl 1ms").exits(13);
        assert_eq!(spools(&lab), [""; 0]);
    }
    lab.run("run lab copy input=reads --key K --out got").exits(0);
    assert_eq!(lab.read("got/copy"), "B".repeat(2 << 20));
    eventually("the spool is deleted", || spools(&lab).is_empty());
}

#[test]
fn fetched_files_keep_their_links_and_their_order_in_time() {
    let lab = Lab::start();
    for len in [10, 200_000] {
        let script = format!(
            "head -c {len} /dev/zero > s.bam; touch -d 2020-01-01 s.bam; touch s.bai; ln -s $PWD/s.bam last"
        );
        lab.run(&format!("run lab script 'text={script}' --key {len} --out {len}")).exits(0);
        let file = |name| lab.path(&format!("{len}/{name}"));
        let [bam, bai] =
            ["s.bam", "s.bai"].map(|name| file(name).metadata().unwrap().modified().unwrap());
        assert!(bam < bai);
        assert_eq!(fs::read_link(file("last")).unwrap().to_str(), Some("s.bam"));
        lab.write("proof", lab.run(&format!("proof lab/{len}")).line());
        lab.run(&format!("verify proof {len}")).exits(0);
    }
}

#[test]
fn a_huge_file_is_neither_a_proof_nor_a_sheet() {
    let lab = Lab::start();
    fs::File::create(lab.path("huge")).unwrap().set_len(1 << 40).unwrap();
    lab.run("verify huge").exits(1).says("too large to be a proof");
    lab.run("batch huge").exits(1).says("not UTF-8 text");
}
