//! Tasks that need cores, memory and GPUs.

use crate::harness::{Lab, eventually};

/// Each task is like `hold`, and writes down what it was given.
fn lab_with(resources: &str, tasks: &[(&str, &str)]) -> Lab {
    let lab = Lab::start();
    lab.write(
        "lab/worker.toml",
        format!("resources = {resources}\n{}", lab.read("lab/worker.toml")),
    );
    let script = format!(
        "cd {:?}; echo $SEALRUN_CPUS/${{CUDA_VISIBLE_DEVICES-all}} >>$0.used; \
         until [ -e $0.go ]; do sleep 0.05; done",
        lab.path("")
    );
    for (name, needs) in tasks {
        lab.add_tasks(&format!(
            "[tasks.{name}]\ncommand = ['sh', '-c', {script:?}, '{{name}}']\n\
             params.name.type = 'string'\nneeds = {needs}\n"
        ));
    }
    lab.run("worker reload --dir lab").exits(0);
    lab
}

fn submit(lab: &Lab, task: &str, name: &str) {
    lab.run(&format!("submit lab {task} name={name} --key {name}")).exits(0);
}

fn share_of(lab: &Lab, name: &str) -> String {
    eventually("the job starts", || lab.uses(name) == 1);
    lab.read(&format!("{name}.used")).trim().into()
}

fn edit(lab: &Lab, from: &str, to: &str) {
    lab.write("lab/worker.toml", lab.read("lab/worker.toml").replace(from, to));
}

#[test]
fn a_gpu_has_one_job_although_the_worker_restarts_with_other_settings() {
    let tasks = [("call", "{ gpus = 1 }"), ("fold", "{ cpus = 3, gpus = 2 }"), ("sort", "{}")];
    let mut lab = lab_with("{ cpus = 9, gpus = ['a', 'b', 'c'] }", &tasks);
    for (task, name) in [("call", "one"), ("fold", "two"), ("call", "next"), ("sort", "none")] {
        submit(&lab, task, name);
    }
    assert_eq!(["one", "two", "none"].map(|name| share_of(&lab, name)), ["1/a", "3/b,c", "1/"]);
    lab.worker.kill();
    edit(&lab, "['a', 'b', 'c']", "['a', 'c', 'b']");
    lab.start_worker();
    lab.run("run lab script text=true").exits(0);
    lab.run("status lab/next").prints("other jobs to free what it needs: 1 core, 1 GPU");
    lab.run("workers").prints("3/4 running, 1 queued, 5/9 cores, 3/3 GPUs");
    lab.release("two");
    assert_eq!(share_of(&lab, "next"), "1/c");
}

#[test]
fn memory_is_kept_for_a_large_job_until_it_is_cancelled() {
    let tasks = [("small", "{ memory = '1GiB' }"), ("large", "{ memory = '3GiB' }")];
    let lab = lab_with("{ cpus = 9, memory = '4GiB' }", &tasks);
    for (task, name) in [("small", "a"), ("small", "b"), ("large", "large"), ("small", "c")] {
        submit(&lab, task, name);
    }
    lab.run("run lab script text=true").exits(0);
    lab.run("status lab/c").prints("what it needs: 1 core, 1.0 GiB of memory");
    lab.run("cancel lab/large").exits(11);
    assert_eq!(share_of(&lab, "c"), "1/");
}

#[test]
fn a_job_that_cannot_fit_is_refused_and_one_that_was_accepted_waits() {
    let lab = lab_with("{ cpus = 16 }", &[("align", "{ cpus = 8 }"), ("small", "{}")]);
    lab.run("tasks lab").prints("align (takes 8 cores)");
    lab.run("worker pause --dir lab").exits(0);
    submit(&lab, "align", "early");
    edit(&lab, "cpus = 16", "cpus = 4");
    let why = "needs 8 cores, and the worker has 4 cores";
    lab.run("worker check --dir lab").exits(0).says(why);
    lab.run("worker reload --dir lab").exits(0);
    lab.run("worker resume --dir lab").exits(0);
    let refused = lab.run("run lab align name=late --key late --json").exits(13).prints(why);
    assert_eq!(refused.json()["reason"], "does_not_fit");
    lab.run("status lab/early").prints(why);
    submit(&lab, "small", "small");
    share_of(&lab, "small");

    edit(&lab, "cpus = 4", "cpus = 17");
    lab.run("worker reload --dir lab").exits(0);
    submit(&lab, "align", "late");
    assert_eq!(["early", "late"].map(|name| share_of(&lab, name)), ["8/"; 2]);
}

#[test]
fn resources_are_the_machines_unless_they_are_given() {
    let tasks = [("little", "{ memory = '64MiB' }"), ("vast", "{ memory = '900TiB' }")];
    let lab = lab_with("{}", &tasks);
    submit(&lab, "little", "a");
    assert_eq!(share_of(&lab, "a"), "1/");
    lab.run("run lab vast name=b").exits(13).says("needs 900.0 TiB of memory");
}

#[test]
fn mistakes_in_needs_and_resources_are_named() {
    let lab = Lab::start();
    let task = "tasks.t.command = ['true']\ntasks.t.needs";
    for (line, why) in [
        ("resources.gpus = ['0', '0']".into(), "must name each once"),
        ("resources.gpus = ['0,1']".into(), "must name each once"),
        ("resources.cores = 4".into(), "unknown field `cores`"),
        (format!("{task}.cpus = 0"), "nonzero"),
        (format!("{task}.memory = 30"), "give a unit"),
        (format!("{task}.gpus = 1\ntasks.t.env.CUDA_VISIBLE_DEVICES = '0'"), "cannot set it"),
    ] {
        lab.write("lab/worker.toml", format!("relays = ['{}']\n{line}", lab.url));
        lab.run("worker check --dir lab").exits(1).says(why);
    }
}
