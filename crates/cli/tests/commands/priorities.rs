//! Priorities in sheets.

use crate::harness::{Lab, eventually};

impl Lab {
    /// Its jobs run one at a time, and write down their names. Shorter ones would share a turn.
    pub fn ordered_task(&self, task: &str) -> String {
        let script = format!("printf $0 >>{:?}; sleep 0.3", self.path("order"));
        format!(
            "[tasks.{task}]\ncommand = ['sh', '-c', {script:?}, '{{name}}']\n\
             params.name.type = 'string'\nslots = 1\n"
        )
    }

    /// Of the jobs that are submitted while the worker is paused. Each has a name of one letter.
    pub fn order_of_starts(&self, worker: &str, count: usize, submit: impl Fn()) -> String {
        self.write("order", "");
        self.run(&format!("worker pause --dir {worker}")).exits(0);
        submit();
        self.run(&format!("worker resume --dir {worker}")).exits(0);
        eventually("all have run", || self.read("order").len() == count);
        self.read("order")
    }
}

#[test]
fn a_sheet_gives_priorities_and_a_change_of_one_makes_no_new_job() {
    let lab = Lab::start();
    let own = "params.priority.type = 'string'\nenv.P = '{priority}'\n";
    lab.add_tasks(&(lab.ordered_task("log") + &lab.ordered_task("own") + own));
    lab.run("worker reload --dir lab").exits(0);
    let order = |sheet: &str, options: &str| {
        lab.write("sheet", sheet);
        let submit =
            || _ = lab.run(&format!("batch sheet --worker lab --leave {options}")).exits(0);
        lab.order_of_starts("lab", 3, submit)
    };
    assert_eq!(order("task,name,Priority\nlog,a,low\nlog,b,\nlog,c,URGENT\n", ""), "cba");
    lab.write("sheet", "task,name,priority\nlog,a,urgent\nlog,b,low\nlog,c,\n");
    let rows = lab.run("batch sheet --worker lab").exits(0).rows();
    assert_eq!(Vec::from_iter(rows.iter().map(|it| &it["priority"])), ["low", "normal", "urgent"]);
    assert_eq!(lab.read("order"), "cba");

    let lines = r#"{"params": {"name": "d"}}
        {"params": {"name": "e"}, "priority": "normal"}
        {"params": {"name": "f"}, "priority": "urgent"}"#;
    assert_eq!(order(lines, "--task log --priority low"), "fed");
    // The column may be the task's own, or another program's.
    assert_eq!(order("name,priority\ng,low\nh,normal\ni,urgent\n", "--task own"), "ghi");
    assert_eq!(order("name,priority\nj,3\nk,2\nl,1\n", "--task log"), "jkl");

    lab.write("sheet", "worker,task,name,priority\nlab,log,m,high\n");
    lab.run("batch sheet").exits(1).says("row 2, column priority: a priority is low, normal or");
    lab.run("run lab log name=m --priority high").exits(2).says("low, normal or urgent");
}

#[test]
fn a_repeat_says_that_it_changes_no_priority_and_a_replacement_does() {
    let lab = Lab::start();
    lab.add_tasks(&lab.ordered_task("log"));
    lab.run("worker reload --dir lab").exits(0);
    lab.write("sheet", "worker,task,key,name\nlab,log,A,a\nlab,log,B,b\n");
    let order = lab.order_of_starts("lab", 2, || {
        let urgent = "submit lab log name=b --key B --priority urgent";
        lab.run("batch sheet --leave").exits(0);
        lab.run("batch sheet --leave --priority low").exits(0).says("its priority stays normal");
        lab.run(urgent).exits(0).says("its priority stays normal");
        lab.run("cancel lab/B").exits(11);
        assert!(!lab.run(&format!("{urgent} --replace")).exits(0).stderr.contains("stays"));
    });
    assert_eq!(order, "ba");
}
