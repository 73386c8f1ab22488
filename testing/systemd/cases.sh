# Runs as root inside the machine that run.py boots. It changes that machine's units and cgroups, so run it nowhere else.
[ "$(systemd-detect-virt)" = qemu ] && [ -e /mnt/chosen ] || exit 1

export SEALRUN_HOME=/root/home SYSTEMD_COLORS=0
worker=/var/lib/sealrun/workers/w
units=/etc/systemd/system
lab=/srv/lab

fail() {
  echo "FALLS SHORT: $*"
  exit 1
}

await() {
  local end=$((SECONDS + 120))
  until "$@"; do
    [ $SECONDS -lt $end ] || fail "timed out: $*"
    sleep 0.2
  done
}

as_worker() { setpriv --reuid sealrun --regid sealrun --init-groups env -u SEALRUN_HOME "$@"; }

submit() {
  echo "$2" >"$lab/$1.sh"
  sealrun submit w "${3:-script}" "name=$1" --key "$1" >/dev/null 2>$lab/said || fail "$(cat $lab/said)"
}

doctor_says() { as_worker sealrun doctor --dir $worker 2>&1 | grep -qF "$1"; }

# start NAME SCRIPT [TASK]: a job that runs the script, once `release NAME` has been called.
start() {
  submit "$@"
  await test -e "$lab/$1.began"
}

release() { touch "$lab/$1.go"; }

# expect NAME STATE [WORDS OF ITS NOTE]
expect() {
  release "$1"
  local job
  job=$(sealrun fetch "w/$1" --out "/root/$1" --wait 120s --json 2>/dev/null | jq -r '"\(.state): \(.note)"')
  [[ $job == "$2: "*"${3:-}"* ]] || fail "$1 is $job"
}

# The kernel picks the producer, and the script exits with 0 all the same.
pipeline='choom -n 1000 -- tail -f /etc/passwd | gzip >reads.gz'

# Calls the whole machine's killer. Really filling its memory takes minutes of thrashing.
run_out_of_memory() {
  await pgrep -x tail >/dev/null
  echo f >/proc/sysrq-trigger
  await bash -c '! pgrep -x tail' >/dev/null
}

start_relay() {
  cp -n /mnt/sealrun-relay.service $units/
  id sealrun-relay >/dev/null 2>&1 || useradd --system sealrun-relay
  mkdir -p /etc/sealrun
  echo 'RELAY_FLAGS="--listen 127.0.0.1:7000"' >/etc/sealrun/relay.env
  systemctl start sealrun-relay
}

set_up() {
  install /mnt/sealrun /usr/local/bin/
  cp /mnt/sealrun-{worker,jobs,slots}@.service $units/
  useradd --system --create-home --home-dir /var/lib/sealrun sealrun
  install -d -m 777 $lab
  start_relay
  await bash -c ': 2>/dev/null </dev/tcp/127.0.0.1/7000' 2>/dev/null
  local relay=(--relay ws://127.0.0.1:7000) owner address
  owner=$(sealrun init "${relay[@]}" 2>/dev/null)
  address=$(as_worker sealrun worker init --dir $worker "${relay[@]}" --owner "$owner" 2>$lab/said) || fail "$(cat $lab/said)"
  echo "touch $lab/\$1.began; until [ -e $lab/\$1.go ]; do sleep 0.2; done; . $lab/\$1.sh" >$lab/task
  sed -i '/^slots *=/d; 1i slots = 2' $worker/worker.toml
  cat >>$worker/worker.toml <<END
[tasks.script]
command = ["bash", "$lab/task", "{name}"]
params.name = { type = "string" }
max_output = "10MiB"
linger = "10s"
[tasks.small]
command = ["bash", "$lab/task", "{name}"]
params.name = { type = "string" }
max_output = "10MiB"
needs = { memory = "20MiB" }
END
  systemctl start sealrun-worker@w
  await sealrun add w "$address" >/dev/null 2>&1
}

# The worker's shims take the sandbox's form when they start.
without_namespaces() {
  local before
  before=$(sysctl -n user.max_user_namespaces)
  trap "sysctl -qw user.max_user_namespaces=$before; systemctl restart sealrun-worker@w" EXIT
  sysctl -qw user.max_user_namespaces=0
  systemctl restart sealrun-worker@w
}

case_a_kill_for_memory_fails_its_job_and_no_other() {
  start neighbour 'echo whole >reads'
  start cut "$pipeline"
  release cut
  run_out_of_memory
  expect cut failed "lack of memory"
  # The other slot is still taken.
  start next 'echo whole >reads'
  expect next succeeded
  expect neighbour succeeded
}

case_so_does_one_for_the_units_limit() {
  trap 'systemctl set-property --runtime sealrun-slots@w MemoryMax=infinity' EXIT
  systemctl set-property --runtime sealrun-slots@w MemoryMax=100M
  start limited 'tail /dev/zero | gzip >reads.gz'
  expect limited failed "lack of memory"
}

case_a_job_is_held_to_the_memory_that_it_needs() {
  start greedy 'head -c 100M /dev/zero | tail | wc -c' small
  start modest 'head -c 10M /dev/zero | tail | wc -c' small
  expect greedy failed "lack of memory"
  # The other slot is still taken.
  start unlimited 'head -c 100M /dev/zero | tail | wc -c'
  expect unlimited succeeded
  expect modest succeeded
}

case_a_strangers_kill_fails_no_job() {
  start bystander 'echo whole >reads'
  systemd-run --quiet --uid sealrun choom -n 1000 -- tail -f /etc/passwd
  run_out_of_memory
  expect bystander succeeded
}

case_jobs_outlive_the_workers_unit_and_are_still_traced() {
  start survivor 'echo whole >reads'
  start orphan "$pipeline"
  systemctl daemon-reload
  systemctl restart sealrun-worker@w || fail "the worker does not restart while jobs run"
  await as_worker sealrun worker status --dir $worker >/dev/null 2>&1
  systemctl stop sealrun-worker@w
  release orphan
  run_out_of_memory
  systemctl start sealrun-worker@w || fail "the worker does not start while a job runs"
  expect orphan failed "lack of memory"
  # systemd restarts it by itself.
  systemctl kill --kill-who=main --signal=KILL sealrun-worker@w
  start later "$pipeline"
  release later
  run_out_of_memory
  expect later failed "lack of memory"
  expect survivor succeeded
}

# As needrestart does after an update of libc. Restarting the jobs' unit waits for its jobs.
case_every_unit_restarts_under_a_running_job() {
  start large 'head -c 1M /dev/urandom >reads'
  systemctl restart sealrun-relay || fail "the node does not restart"
  systemctl restart sealrun-slots@w sealrun-worker@w 2>/dev/null
  # The slots' unit cannot start until that job has ended.
  submit traced "$pipeline"
  await doctor_says 'waits for its cgroup'
  systemctl reload sealrun-relay sealrun-worker@w || fail "a unit does not reload"
  systemctl restart sealrun-jobs@w &
  await sh -c 'systemctl is-active sealrun-jobs@w | grep -q deactivating'
  release large
  wait $! || fail "the jobs' unit does not restart"
  systemctl start sealrun-worker@w
  expect large succeeded
  release traced
  run_out_of_memory
  expect traced failed "lack of memory"
  [ "$(systemctl show --value --property NRestarts sealrun-relay)" = 0 ] || fail "the node has died"
}

check_that_cgroups_are_only_read() {
  start "$1" 'own=/sys/fs/cgroup$(cut -d: -f3 /proc/self/cgroup)
    [[ $own == */slot-* ]] && cat $own/memory.max && ! (echo 0 >$own/cgroup.freeze) && ! mkdir $own/../mine'
  expect "$1" succeeded
}

case_a_task_can_read_the_slots_cgroups_but_not_change_them() {
  check_that_cgroups_are_only_read covered
  without_namespaces
  check_that_cgroups_are_only_read listed
}

check_that_arguments_are_private() {
  start "secret-$1" true
  start "$1" "cat /proc/[0-9]*/cmdline ${worker%/w}/.proc/[0-9]*/cmdline >seen; grep -q $1 seen && ! grep -q secret- seen"
  expect "$1" succeeded
  expect "secret-$1" succeeded
}

case_an_ssh_agent_fails_nothing_and_arguments_stay_private() {
  check_that_arguments_are_private looker
  without_namespaces
  start leaves 'eval $(ssh-agent); sleep 1; echo whole >reads'
  expect leaves succeeded ssh-agent
  start stops 'eval $(ssh-agent); sleep 1; echo whole >reads; ssh-agent -k'
  expect stops succeeded
  check_that_arguments_are_private peeper
}

case_stopping_the_slots_unit_ends_no_job() {
  trap 'systemctl stop sealrun-{jobs,worker,slots}@w; systemctl start sealrun-worker@w' EXIT
  start spared 'echo whole >reads'
  systemctl stop sealrun-slots@w
  # A new shim takes no job without its cgroup, until that unit has been started again.
  for shim in $(pgrep -x job-shim); do pgrep -P "$shim" >/dev/null || kill -KILL "$shim"; done
  await sh -c "journalctl --unit sealrun-worker@w | grep -q 'waits for its cgroup'"
  systemctl restart sealrun-worker@w || fail "the worker does not restart"
  submit after 'grep /slot- /proc/self/cgroup'
  await doctor_says 'waits for its cgroup'
  expect spared succeeded
  # systemd starts that unit once its slots are empty, and the worker finds it.
  expect after succeeded
}

# restart_with UNIT [LINE]
restart_with() {
  systemctl stop sealrun-jobs@w sealrun-worker@w sealrun-slots@w
  rm -f $units/*/case.conf
  mkdir -p "$units/$1@.service.d"
  printf '[Service]\n%s\n' "${2:-}" >"$units/$1@.service.d/case.conf"
  systemctl daemon-reload
  systemctl start sealrun-worker@w
}

check_that_no_cgroup_is_made() {
  [ -z "$(find /sys/fs/cgroup -name idle -o -name 'slot-*')" ] || fail "$1 made a cgroup"
}

# check_that_jobs_wait LINE WORDS OF THE REASON
check_that_jobs_wait() {
  restart_with sealrun-slots "$1"
  submit held 'grep /slot- /proc/self/cgroup'
  await doctor_says "$2"
  [ ! -e $lab/held.began ] || fail "a job started under $1"
  check_that_no_cgroup_is_made "$1"
}

case_no_cgroup_is_used_without_proof_that_it_was_delegated() {
  trap 'restart_with sealrun-slots' EXIT
  check_that_jobs_wait Delegate=no 'it lacks `Delegate=yes`'
  check_that_jobs_wait User=nobody "is not the worker's"
  # The worker finds out by itself that the unit is mended.
  rm $units/*/case.conf
  systemctl daemon-reload
  systemctl restart sealrun-slots@w
  expect held succeeded
  restart_with sealrun-worker Environment=SEALRUN_SLOTS_UNIT=
  start unnamed 'grep sealrun-worker@w.service$ /proc/self/cgroup'
  expect unnamed succeeded
  check_that_no_cgroup_is_made unnamed
}

systemctl --version | head -n 1
uname -r
(set_up) || { journalctl --no-pager --lines 30; exit 1; }
short=0
for name in $(grep . /mnt/chosen || compgen -A function case_ | cut -c 6-); do
  began=$SECONDS
  if ("case_$name"); then
    echo "$name: holds ($((SECONDS - began)) s)"
  else
    echo "$name: FALLS SHORT"
    journalctl --no-pager --unit 'sealrun-*' --lines 15
    for began in "$lab"/*.began; do touch "${began%.began}.go"; done
    short=1
  fi
done
[ $short = 1 ] || echo "all cases hold"

# The machine powers off when this script ends.
start last "sleep 10; echo '<0>the shutdown waited for the job' >$lab/last.said"
systemd-run --quiet -p "ExecStop=touch $lab/last.go" sleep infinity
# This stops after the worker's units.
systemd-run --quiet -p Before=sealrun-slots@w.service -p "ExecStop=dd status=none if=$lab/last.said of=/dev/kmsg" sleep infinity
