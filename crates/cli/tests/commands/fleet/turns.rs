//! Which of a fleet's jobs goes next, and where.

use super::fleet;
use crate::harness::{Lab, eventually};

impl Lab {
    /// Its task `fold` takes a GPU, and fails if another job has that.
    fn give_gpus(&self, worker: &str, gpus: &str) {
        let card = format!("{:?}-$CUDA_VISIBLE_DEVICES", self.path("gpu"));
        let script = format!("mkdir {card} && sleep $0 && rmdir {card}");
        let path = format!("{worker}/worker.toml");
        let tasks = format!(
            "tasks.fold = {{ command = ['sh', '-c', {script:?}, '{{time}}'], needs.gpus = 1, \
             params.time.type = 'float' }}\ntasks.huge = {{ command = ['true'], needs.gpus = 3 }}"
        );
        let resources = format!("resources = {{ cpus = 4, gpus = {gpus} }}");
        self.write(&path, format!("{resources}\n{tasks}\n{}", self.read(&path)));
        self.run(&format!("worker reload --dir {worker}")).exits(0);
    }
}

#[test]
fn a_pool_gives_a_job_to_a_member_where_it_fits() {
    let lab = fleet();
    let mut members =
        [("plain", "[]"), ("one", "['0']"), ("two", "['1', '2']")].map(|(name, gpus)| {
            let member = lab.enrol(name);
            lab.give_gpus(name, gpus);
            member
        });
    lab.change("owner", "pool all plain one two");
    let refused = lab.run("run all huge").exits(13);
    refused.says("more than any member of the pool has").says("3 GPUs, and two has 2 GPUs");

    lab.write("sheet.csv", format!("worker,task,time\n{}", "all,fold,0.3\n".repeat(9)));
    let places = |line: &str| {
        let rows = lab.run(line).exits(0).rows();
        let names = rows.iter().map(|row| row["ran_on"].as_str().unwrap().to_owned());
        Vec::from_iter(std::collections::BTreeSet::from_iter(names))
    };
    assert_eq!(places("batch sheet.csv"), ["one", "two"]);

    // No job of the pool stays behind one that was sent straight to the member.
    lab.run("submit one fold time=600 --key direct").exits(0);
    eventually("it has the GPU", || lab.path("gpu-0").exists());
    assert_eq!(places("batch sheet.csv --again"), ["two"]);
    lab.run("cancel one/direct").exits(11);

    for (name, member) in ["one", "two"].into_iter().zip(&mut members[1..]) {
        lab.run(&format!("worker stop --dir {name}")).exits(0);
        member.finish();
    }
    lab.run("submit all fold time=0 --key night").exits(0);
    let workers = lab.run("workers --json").json();
    let load =
        |name| &workers.as_array().unwrap().iter().find(|it| it["name"] == name).unwrap()["load"];
    assert_eq!(["running", "queued", "slots"].map(|it| &load("all")[it]), [0, 1, 4]);
    assert!(load("two").is_null());
    let _back = lab.run_worker("two");
    lab.run("wait all/night").exits(0);
}

#[test]
fn urgent_jobs_pass_other_peoples_while_the_fleet_allows_that() {
    let lab = fleet();
    lab.add_tasks(&lab.ordered_task("log"));
    let _worker = lab.enrol("seq");
    lab.admit("bob", "--group clinic");
    lab.change("owner", "allow clinic --task log");
    let order = || {
        lab.order_of_starts("seq", 5, || {
            for (home, words) in [
                ("owner", "name=a"),
                ("owner", "name=b"),
                ("bob", "name=x"),
                ("bob", "name=Y --priority urgent"),
                ("bob", "name=Z --priority urgent"),
            ] {
                lab.run_as(home, &format!("submit seq log {words} --again")).exits(0);
            }
        })
    };
    assert_eq!(order(), "aYbZx");
    lab.change("owner", "allow clinic --urgent");
    assert_eq!(order(), "YZaxb");
    assert_eq!(lab.tasks_of("bob", "seq"), ["log"]);
    assert_eq!(lab.run("fleet people --json").json()["urgent"][0], "clinic");
    lab.change("owner", "disallow clinic --urgent");
    assert_eq!(order(), "aYbZx");
    lab.run("fleet allow bbo --urgent").exits(1).says("no person called");
    lab.run("fleet allow bob --urgent --for 1d").exits(2);
}
