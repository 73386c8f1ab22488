//! Mirrors that are lost, rebuilt or restored.

use std::fs;
use std::net::{SocketAddr, TcpStream};

use rustix::process::Signal;

use crate::harness::{Process, Scratch, eventually, free_address};

const TASK: &str = r#"
[tasks.hold]
command = ["sh", "-c", '''echo >> "SCRATCH/$0.used"
until [ -e "SCRATCH/$0.go" ]; do sleep 0.05; done; head -c 300000 /dev/zero > data''', "{name}"]
params.name = { type = "string" }

[tasks.small]
command = ["head", "-c", "80000", "/dev/urandom"]

[tasks.size]
command = ["sh", "-c", '''echo >> "SCRATCH/size.used"; wc -c < "$0"''', "{input}"]
params.input = { type = "file" }

[tasks.echo]
command = ["echo", "secret"]
"#;

/// Three relay nodes, and a worker called `lab`.
struct Site {
    worker: Option<Process>,
    nodes: [Option<Process>; 3],
    listen: [SocketAddr; 3],
    dir: Scratch,
}

impl Site {
    fn start() -> Self {
        let listen = [(); 3].map(|()| free_address());
        let mut site =
            Self { worker: None, nodes: [None, None, None], listen, dir: Scratch::new() };
        site.start_nodes(&[0, 1, 2]);
        let (dir, relays) = (&site.dir, listen.map(|at| format!("--relay ws://{at}")).join(" "));
        let owner = dir.run(&format!("init {relays}")).line();
        let address = dir.run(&format!("worker init --dir lab {relays} --owner {owner}")).line();
        let task = TASK.replace("SCRATCH", &dir.path("").to_string_lossy());
        dir.write("lab/worker.toml", dir.read("lab/worker.toml") + &task);
        site.start_worker();
        site.dir.run(&format!("add lab {address}")).exits(0);
        site
    }

    fn start_nodes(&mut self, nodes: &[usize]) {
        for &node in nodes {
            let at = self.listen[node];
            let peers = self.listen.iter().filter(|&&peer| peer != at);
            let peers: String = peers.map(|peer| format!(" --peer ws://{peer}")).collect();
            let line = format!("relay --listen {at} --dir n{node}{peers}");
            self.nodes[node] = Some(self.dir.spawn(&line));
            eventually("the node listens", || TcpStream::connect(at).is_ok());
        }
    }

    fn start_worker(&mut self) {
        self.worker = Some(self.dir.spawn("worker run --dir lab"));
    }

    fn switch_worker_off(&mut self) {
        let mut worker = self.worker.take().unwrap();
        worker.signal(Signal::TERM);
        worker.finish().exits(0);
    }

    fn wait_until_level(&self) {
        let lags = || self.dir.run("worker status --dir lab --json").stdout.replace(' ', "");
        eventually("every mirror is level", || lags().matches(r#""lag":0"#).count() == 3);
    }

    fn stop_all(&mut self) {
        (self.worker, self.nodes) = (None, [None, None, None]);
    }

    fn hold(&self, name: &str) {
        self.dir.run(&format!("submit lab hold name={name} --key {name}")).exits(0);
        eventually("the job starts", || self.dir.uses(name) == 1);
    }

    fn collect(&self, name: &str) {
        self.dir.write(&format!("{name}.go"), "");
        self.dir.run(&format!("wait lab/{name} --out out-{name}")).exits(0);
        assert_eq!(self.dir.read(&format!("out-{name}/data")).len(), 300_000);
        assert_eq!(self.dir.uses(name), 1);
    }

    /// Two nodes come back empty, and the third stays dead.
    fn rebuild(&mut self) {
        self.nodes = [None, None, None];
        for folder in ["n0", "n1"] {
            fs::remove_dir_all(self.dir.path(folder)).unwrap();
        }
        self.start_nodes(&[0, 1]);
    }

    /// Returns its key and the third node. That gets the result too whenever a holder is slow.
    fn stop_with_a_result_on_two_nodes(&mut self) -> (String, usize) {
        for key in (0..10).map(|attempt| format!("key{attempt}")) {
            self.wait_until_level();
            // Only later entries go to the witness without their results.
            self.dir.run("run lab echo").exits(0);
            let before = [0, 1, 2].map(|node| self.stored(node));
            self.dir.run(&format!("submit lab small --key {key}")).exits(0);
            eventually("it ends", || self.dir.run("worker kept --dir lab").stdout.contains(&key));
            self.wait_until_level();
            self.stop_all();
            if let Some(witness) = (0..3).find(|&it| self.stored(it) < before[it] + 60_000) {
                return (key, witness);
            }
            self.start_nodes(&[0, 1, 2]);
            self.start_worker();
        }
        panic!("every result went to all three");
    }

    /// The bytes of a mirror's log, but for the zeros that it writes ahead.
    fn stored(&self, node: usize) -> usize {
        let files = fs::read_dir(self.dir.path(&format!("n{node}/mirror/journals"))).unwrap();
        let logs = files.map(|it| it.unwrap().path()).filter(|it| it.extension().is_some());
        logs.flat_map(|it| fs::read(it).unwrap()).filter(|&byte| byte != 0).count()
    }

    fn sees_wait_for(&self, reason: &str) {
        let status = || self.dir.run("worker status --dir lab --json").stdout;
        eventually(reason, || status().contains(reason));
    }
}

#[test]
fn a_live_worker_delivers_after_the_relay_is_rebuilt_without_one_node() {
    let mut site = Site::start();
    site.hold("a");
    site.rebuild();
    site.collect("a");
}

#[test]
fn a_result_that_every_disk_has_lost_is_called_lost() {
    let mut site = Site::start();
    let (key, witness) = site.stop_with_a_result_on_two_nodes();
    let holders = (0..3).filter(|&node| node != witness).map(|node| format!("n{node}"));
    for folder in holders.chain(["lab".into()]) {
        fs::remove_dir_all(site.dir.path(&folder)).unwrap();
    }
    site.start_nodes(&[0, 1, 2]);
    site.dir.run("worker recover --dir lab lab").exits(0);
    site.start_worker();
    site.wait_until_level();

    let job = site.dir.run(&format!("status lab/{key} --json")).json();
    assert_eq!(job["state"], "succeeded");
    assert_eq!([&job["lost"], &job["expired"]], [true, false]);
    let fetch = site.dir.run(&format!("fetch lab/{key} --out out --json")).exits(1).json();
    assert_eq!(fetch["error"]["code"], "lost");
    site.dir.run(&format!("run lab small --key {key}")).exits(1).says("was lost");
    site.dir.run(&format!("status lab/{key}")).prints("lost its result");
}

#[test]
fn a_stopped_worker_waits_for_the_node_that_a_rebuilt_relay_lacks() {
    let mut site = Site::start();
    site.hold("a");
    site.worker.as_ref().unwrap().signal(Signal::STOP);
    site.rebuild();
    std::thread::sleep(std::time::Duration::from_secs(5));
    site.worker.as_ref().unwrap().signal(Signal::CONT);
    site.sees_wait_for("this worker was paused");
    site.start_nodes(&[2]);
    site.collect("a");
}

#[test]
fn a_restored_worker_and_mirror_wait_for_the_member_that_saw_the_job() {
    let mut site = Site::start();
    site.hold("first");
    site.collect("first");
    site.wait_until_level();
    site.stop_all();
    for folder in ["lab", "n0"] {
        site.dir.copy(folder, &format!("{folder}.backup"));
    }
    site.start_nodes(&[0, 1]);
    site.start_worker();
    site.hold("a");
    site.collect("a");

    site.stop_all();
    for folder in ["lab", "n0"] {
        fs::remove_dir_all(site.dir.path(folder)).unwrap();
        site.dir.copy(&format!("{folder}.backup"), folder);
    }
    site.start_nodes(&[0, 2]);
    site.start_worker();
    site.sees_wait_for("restored from a backup");
    site.start_nodes(&[1]);
    site.dir.run("run lab hold name=a --key a --out again").exits(0);
    assert_eq!(site.dir.uses("a"), 1);
}

#[test]
fn the_host_frees_a_restarted_worker_by_forgetting_the_dead_node() {
    let mut site = Site::start();
    site.hold("a");
    site.collect("a");
    site.worker = None;
    site.rebuild();
    site.start_worker();
    site.sees_wait_for("relay forget");
    site.dir.run(&format!("relay forget --dir n0 ws://{}", site.listen[2])).exits(0);
    site.dir.run("fetch lab/a --out again").exits(0);
    assert_eq!(site.dir.read("again/data").len(), 300_000);
    site.dir.run("run lab echo").exits(0);
    // A copy of the worker may have run any key on the lost mirrors.
    site.dir.run("submit lab hold name=b --key b").exits(0);
    let pause = site.dir.run("worker status --dir lab --json").json()["pauses"][0]["id"].take();
    assert_eq!(site.dir.uses("b"), 0);
    site.dir.run(&format!("worker resume --dir lab {pause}")).exits(0);
    site.collect("b");
}

#[test]
fn a_mirror_that_missed_a_rotation_learns_of_it_from_the_others_while_the_worker_is_off() {
    let mut site = Site::start();
    site.dir.copy("owner", "thief");
    site.dir.run("run lab echo --key small").exits(0);
    site.hold("large");
    site.dir.write("large.go", "");
    // This copy has heard the large result's outcome, and so has its key.
    eventually("the job ends", || site.dir.run("status lab/large").stdout.contains("succeeded"));
    site.dir.copy("owner", "heard");
    // Stopping gently deposits the outcome, and the restart brings all three mirrors level.
    site.switch_worker_off();
    site.start_worker();
    site.wait_until_level();

    site.nodes[2] = None;
    site.dir.run("rotate-key").exits(0);
    site.switch_worker_off();
    // The relay may be holding the worker's calls for the third mirror. A restart drops them.
    site.stop_all();
    site.start_nodes(&[0, 1, 2]);
    let mut fetch = site.dir.spawn_as("heard", "fetch lab/large --out stolen");
    eventually("the fetch gets nowhere", || {
        fetch.stderr().contains("standing still") || fetch.has_ended()
    });
    assert!(!site.dir.path("stolen/data").exists());
    assert_eq!(site.dir.run_as("thief", "wait lab/small").exits(1).stdout, "");
    site.dir.run("wait lab/small").exits(0).prints("secret");
    site.dir.run("fetch lab/large --out own").exits(0);
}

#[test]
fn a_job_that_was_left_on_two_mirrors_runs_after_the_loss_of_one() {
    let mut site = Site::start();
    site.wait_until_level();
    site.switch_worker_off();
    (site.nodes[0], site.nodes[1]) = (None, None);
    site.dir.write("input", "x".repeat(1_000_000));
    let mut submit = site.dir.spawn("submit lab size input=input --key K --leave");
    eventually("it says why it waits", || submit.stderr().contains("most of its mirrors"));
    site.start_nodes(&[1]);
    submit.finish().exits(0);
    site.stop_all();
    fs::remove_dir_all(site.dir.path("n1")).unwrap();
    site.start_nodes(&[0, 1, 2]);
    site.start_worker();
    eventually("the job starts", || site.dir.uses("size") == 1);
    site.dir.run("wait lab/K").exits(0).prints("1000000");
}
