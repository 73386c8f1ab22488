use crate::rig::{Caller, Chain, append};
use sealrun_link::Link;
use sealrun_mirror::{Config, Error, Host};
use sealrun_protocol::{
    Envelope,
    mailbox::Message,
    mirror::{Answer, ToMirror},
    route::{Delivery, LinkCommand, LinkEvent, Route},
};
use std::{fs, os::unix::fs::FileExt, path::Path, process::Command, time::Duration};

/// The last host's lock may linger in its thread, or in a child that another test is starting.
fn open_when_free(dir: &Path) -> Host {
    open_with(Config::new(dir))
}

fn open_with(config: Config) -> Host {
    let mut tries = (0..5000).map(|_| Host::open(config.clone()));
    let opened = tries.find(|opened| {
        let is_locked = matches!(opened, Err(Error::Locked(_)));
        std::thread::sleep(Duration::from_millis(is_locked.into()));
        !is_locked
    });
    opened.expect("the lock is given up").unwrap()
}

#[tokio::test]
async fn a_host_serves_until_it_finds_damage_and_then_is_someone_else() {
    let dir = tempfile::tempdir().unwrap();
    let open = || open_when_free(dir.path());
    let address = open().identity().address();
    let host = open();
    assert_eq!(host.identity().address(), address);
    assert!(matches!(Host::open(Config::new(dir.path())), Err(Error::Locked(_))));

    let mut caller = Caller::new(0, host.identity().public());
    let ((control, relay), (bulk, _bulk_relay)) = (Link::pair(), Link::pair());
    let serving = tokio::spawn(host.serve(control, bulk));
    let chain = Chain::default().grown(1, 3, 5000);
    relay.emit(caller.call(append(1, false), &chain.data(1, 3)));
    assert_eq!(caller.open(relay.command().await.unwrap()).0.answer, Answer::Appended(chain.at(3)));

    let segment = fs::File::options().write(true).open(dir.path().join("journals/00000000.log"));
    segment.unwrap().write_all_at(b"damage", 7000).unwrap();
    relay.emit(caller.call(ToMirror::Read(1, None), &[]));
    assert!(matches!(serving.await.unwrap(), Err(Error::Damaged(_))));
    assert_ne!(open().identity().address(), address);
}

#[tokio::test]
async fn a_workers_call_passes_clients_questions_and_all_are_answered() {
    const QUESTIONS: u64 = 1000;
    let dir = tempfile::tempdir().unwrap();
    let host = open_when_free(dir.path());
    let ((control, relay), (bulk, _bulk_relay)) = (Link::pair(), Link::pair());
    for connection in 0..QUESTIONS {
        let question = Message::Locate(host.identity().address(), connection, None);
        let (from, head) =
            (Route::Back { node: 0, connection }, Envelope::Mailbox(question).encode());
        relay.emit(LinkEvent::Delivery(Delivery { from, head, data: Default::default() }));
    }
    relay.emit(Caller::new(0, host.identity().public()).call(ToMirror::Probe, &[]));
    let _serving = tokio::spawn(host.serve(control, bulk));
    let mut are_for_the_worker = Vec::new();
    while are_for_the_worker.len() <= QUESTIONS as usize {
        if let LinkCommand::Send(datagram) = relay.command().await.unwrap() {
            are_for_the_worker.push(Envelope::is_reply(&datagram.to[0].1));
        }
    }
    assert_eq!(are_for_the_worker.iter().position(|&it| it), Some(0));
}

#[test]
fn damage_at_the_start_is_set_aside() {
    let dir = tempfile::tempdir().unwrap();
    let address = || open_when_free(dir.path()).identity().address();
    let old = address();
    fs::write(dir.path().join("journals/checkpoint"), "damage").unwrap();
    assert_ne!(address(), old);
    let mut folders = fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().path());
    assert!(
        folders.any(|path| fs::read(path.join("checkpoint")).is_ok_and(|kept| kept == b"damage"))
    );
}

#[test]
fn a_mirror_that_found_damage_keeps_none_of_its_unread_blobs() {
    let dir = tempfile::tempdir().unwrap();
    let owner = open_when_free(dir.path()).identity().address().to_string();
    let blob = Path::new(&owner).join(sealrun_protocol::BlobId::default().to_string());
    fs::create_dir_all(dir.path().join("blobs").join(&owner)).unwrap();
    fs::write(dir.path().join("blobs").join(&blob), [1; 5000]).unwrap();
    assert_eq!(open_when_free(dir.path()).handle().usage().len(), 1);

    fs::write(dir.path().join("journals/checkpoint"), "damage").unwrap();
    assert_eq!(open_when_free(dir.path()).handle().usage(), []);
    let mut folders = fs::read_dir(dir.path().join("blobs")).unwrap().map(|it| it.unwrap().path());
    assert!(folders.any(|path| path.join(&blob).exists()));
}

/// Starts a mirror in `dir/m`, and stops it again once it has said whether it was restored.
async fn restore_seen(dir: &Path) -> Option<u64> {
    let host = open_with(Config { memo_place: dir.join("memory"), ..Config::new(dir.join("m")) });
    let mut caller = Caller::new(0, host.identity().public());
    let ((control, relay), (bulk, _bulk_relay)) = (Link::pair(), Link::pair());
    relay.emit(caller.call(ToMirror::Probe, &[]));
    tokio::select! {
        ended = host.serve(control, bulk) => panic!("{ended:?}"),
        reply = relay.command() => caller.open(reply.unwrap()).0.state.restored,
    }
}

fn shell(dir: &Path, line: &str) {
    assert!(Command::new("sh").args(["-c", line]).current_dir(dir).status().unwrap().success());
}

#[tokio::test]
async fn a_restored_folder_says_so_at_every_start() {
    for restore in [
        "rm -r m && cp -a backup m",
        "rm -r m && mv backup m",
        "cp -a backup/. m",
        "tar -C backup -c . | tar -C m -x",
        "rm -r m/journals && cp -a backup/journals m",
    ] {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(restore_seen(dir.path()).await, None);
        shell(dir.path(), "cp -a m backup");
        assert_eq!(restore_seen(dir.path()).await, None);
        shell(dir.path(), restore);
        let first = restore_seen(dir.path()).await;
        assert!(first.is_some(), "{restore}");
        assert_eq!(restore_seen(dir.path()).await, first, "{restore}");
        shell(dir.path(), "cp -a m again && rm -r m && mv again m");
        assert!(restore_seen(dir.path()).await.is_some_and(|second| Some(second) != first));
    }
}

#[tokio::test]
async fn a_folder_that_was_not_copied_is_believed() {
    let dir = tempfile::tempdir().unwrap();
    assert_eq!(restore_seen(dir.path()).await, None);
    for change in [
        "true",
        "chmod -R g+r m && touch m/journals/*",
        "mv m moved && ln -s moved m",
        // As an earlier release left it.
        "rm m/journals/origin",
    ] {
        shell(dir.path(), change);
        assert_eq!(restore_seen(dir.path()).await, None, "{change}");
    }
}

#[tokio::test]
async fn a_folder_is_doubted_once_its_copy_has_run_at_another_path() {
    let dir = tempfile::tempdir().unwrap();
    assert_eq!(restore_seen(dir.path()).await, None);
    shell(dir.path(), "cp -a m bigger");
    let memo_place = dir.path().join("memory");
    drop(open_with(Config { memo_place, ..Config::new(dir.path().join("bigger")) }));
    assert!(restore_seen(dir.path()).await.is_some());
}

#[tokio::test]
async fn a_reboot_raises_a_doubt_that_restarts_keep() {
    let dir = tempfile::tempdir().unwrap();
    assert_eq!(restore_seen(dir.path()).await, None);
    shell(dir.path(), "rm -r memory");
    let first = restore_seen(dir.path()).await;
    assert!(first.is_some());
    assert_eq!(restore_seen(dir.path()).await, first);
    // A file in its place, so that no memo can be kept.
    shell(dir.path(), "rm -r memory && touch memory");
    let second = restore_seen(dir.path()).await;
    assert!(second.is_some() && second != first);
    assert_ne!(restore_seen(dir.path()).await, second);
}
