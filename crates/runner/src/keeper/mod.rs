//! The process that minds one slot.
//!
//! A keeper adopts every orphan that its task leaves, so it knows that the task is wholly gone
//! when it has no children. It is a process of its own so that it can still kill them after the
//! worker has been killed.

mod logs;
mod watch;

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use crate::folders::{self, Folders};
use crate::os::{self, Channel, Children, Claims, Command, Core, Process, Sandbox};
use crate::task::INPUTS_TOKEN;
use crate::wire::{self, MAX_MESSAGE_BYTES, Offer, Report, Setup};
use crate::{End, Finished, Launch, Output};
use logs::Logs;

/// The only argument of a keeper.
pub const FLAG: &str = "--sealrun-keeper";
/// A longer job does not feel the cost of moving to another core.
const QUICK: Duration = Duration::from_millis(10);

/// Every program that starts a [`Runner`](crate::Runner) calls this first in `main`. It returns
/// at once, unless the runner started this process as a keeper: then it never returns.
pub fn helper_main() {
    if std::env::args_os().nth(1).is_none_or(|argument| argument != FLAG) {
        return;
    }
    let served = os::take_channels().and_then(|(offers, worker)| {
        let served = Keeper::set_up(&worker).and_then(|keeper| keeper.serve(&offers));
        served.or_else(|error| report(&worker, &Report::Broken(error.to_string())))
    });
    std::process::exit(served.is_err().into());
}

struct Keeper<'a> {
    setup: Setup,
    worker: &'a Channel,
    claims: Claims,
    /// Relative to the working folder, which the sandbox does not hide from the keeper itself.
    folders: Folders,
    /// The same folders by their full names, for tasks and for the worker.
    public: Folders,
    slot: SlotNames,
    marker: File,
    children: Children,
    core: Core,
    /// Whether the last task logged more than a pipe holds, so that the next may too.
    talkative: bool,
    /// Whether the slot's folder is not ready for a job, as happens while the disk is full.
    untidy: bool,
    sandbox: Option<Sandbox>,
}

/// The names that every job needs, worked out once.
struct SlotNames {
    out: PathBuf,
    public_out: PathBuf,
    public_inputs: String,
    out_variable: String,
}

impl<'a> Keeper<'a> {
    fn set_up(worker: &'a Channel) -> io::Result<Self> {
        let (message, claims) = worker.receive_with_file()?;
        let setup: Setup = wire::decode(&message)?;
        let children = Children::adopt_orphans()?;
        os::Mark::of(&setup.dir).wear(setup.slot)?;
        std::env::set_current_dir(&setup.dir)?;
        let (folders, public) = (Folders { root: ".".into() }, Folders { root: setup.dir.clone() });
        let marker = folders::open_private(&folders.marker(setup.slot))?;
        marker.lock()?;
        if !os::is_parent(setup.worker_pid) {
            return Err(io::Error::other("the worker is gone"));
        }
        folders::make_dir(&folders.slot(setup.slot))?;
        let enter = |private| Sandbox::prepare(private, &public.slot(setup.slot));
        let sandbox = setup.private.as_deref().map(enter).transpose()?;
        let (claims, talkative, untidy) = (Claims::open(&claims)?, false, true);
        let slot = SlotNames {
            out: folders.slot_out(setup.slot),
            public_out: public.slot_out(setup.slot),
            public_inputs: public.slot_inputs(setup.slot).to_string_lossy().into(),
            out_variable: format!("SEALRUN_OUT={}", public.slot_out(setup.slot).display()),
        };
        Ok(Self {
            setup,
            worker,
            claims,
            folders,
            public,
            slot,
            marker,
            children,
            core: Core::default(),
            talkative,
            untidy,
            sandbox,
        })
    }

    fn serve(mut self, offers: &Channel) -> io::Result<()> {
        let slot = self.setup.slot;
        let mut buffer = vec![0; MAX_MESSAGE_BYTES];
        let _ = self.tidy();
        report(self.worker, &Report::Ready)?;
        let mut undisturbed = false;
        // Offers outlive the worker in their socket, and must not start once it is dead.
        while let Some(offer) = self.next_offer(offers, &mut buffer, undisturbed).transpose()?
            && os::is_parent(self.setup.worker_pid)
        {
            if !self.claims.claim(offer.ticket, slot) {
                report(self.worker, &Report::Skipped)?;
                continue;
            }
            let finished = self.run(&offer);
            undisturbed = finished.ran_for < QUICK.min(finished.cpu_time * 8 / 5);
            self.untidy |= offer.launch.has_inputs || matches!(finished.output, Output::Folder(_));
            let done = Report::Done(offer.ticket, finished);
            if let Err(error) = report(self.worker, &done) {
                self.save_unheard(done)?;
                return Err(error);
            }
            let _ = self.tidy();
        }
        Ok(())
    }

    /// Stays on its core only while that is paying: the last job had it to itself, and the next
    /// is already waiting. Otherwise the kernel knows better where there is room.
    fn next_offer(
        &mut self,
        offers: &Channel,
        buffer: &mut [u8],
        undisturbed: bool,
    ) -> Option<io::Result<Offer>> {
        if undisturbed && let Ok(message) = offers.try_receive(buffer) {
            self.core.stay();
            return Some(wire::decode(message));
        }
        self.core.leave();
        offers.receive(buffer).map(wire::decode)
    }

    /// Done ahead of the next job where possible. Only for that job is a failure an error.
    fn tidy(&mut self) -> io::Result<()> {
        if self.untidy {
            self.folders.rescue(self.setup.slot)?;
            self.untidy = false;
        }
        Ok(())
    }

    fn run(&mut self, offer: &Offer) -> Finished {
        let (launch, began) = (&offer.launch, Instant::now());
        let mut finished = match self.spawn(launch) {
            Ok((process, logs)) => watch::watch(self, offer, process, logs, began),
            Err(error) => Finished::unstarted(launch.job, End::NotStarted(error.to_string())),
        };
        if let End::NotStarted(cause) = &mut finished.end {
            *cause = self.explain(launch, cause);
        }
        finished
    }

    fn spawn(&mut self, launch: &Launch) -> io::Result<(Process, Logs)> {
        let slot = self.setup.slot;
        self.tidy()?;
        self.marker.write_all_at(folders::marker_text(launch.job).as_bytes(), 0)?;
        if launch.has_inputs {
            fs::rename(self.folders.inputs(launch.job), self.folders.slot_inputs(slot))
                .map_err(|error| io::Error::other(format!("its inputs are missing: {error}")))?;
        }
        let is_missing = |name: &&String| !self.folders.slot_inputs(slot).join(name).exists();
        if let Some(name) = launch.input_files.iter().find(is_missing) {
            return Err(io::Error::other(format!("{name:?} is not among the job's inputs")));
        }
        let fill = |text: &String| text.replace(INPUTS_TOKEN, &self.slot.public_inputs);
        let own = [format!("SEALRUN_JOB_ID={}", launch.job), self.slot.out_variable.clone()];
        let env = launch.env.iter().map(fill).chain(own).collect();
        let (logs, outputs) = Logs::new(launch.job)?;
        let rules = self.sandbox.as_mut().map(Sandbox::rules).transpose()?;
        let args = launch.args.iter().map(fill).collect();
        let (dir, cores) = (&self.slot.public_out, self.core.allowed());
        Ok((Process::spawn(Command { args, env, dir, outputs, rules, cores })?, logs))
    }

    fn explain(&self, launch: &Launch, cause: &str) -> String {
        let program = launch.args.first().map_or("", String::as_str);
        let is_hidden = |path: &_| std::path::Path::new(program).starts_with(path);
        if self.setup.private.iter().flatten().any(is_hidden) {
            format!("cannot start {program}: tasks cannot see the worker's folder; move it out")
        } else {
            format!("cannot start {program}: {cause}")
        }
    }

    /// The worker died before it heard of this job, so its next run will want to salvage it.
    fn save_unheard(&self, done: Report) -> io::Result<()> {
        match done {
            Report::Done(_, Finished { job, output: Output::Memory { stdout, stderr }, .. }) => {
                Logs::holding(job, [stdout, stderr]).save(&self.folders)
            }
            _ => Ok(()),
        }
    }
}

fn report(worker: &Channel, report: &Report) -> io::Result<()> {
    worker.send(&wire::encode(report)?)
}
