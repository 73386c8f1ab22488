# Run with `promtool test rules`. In each case only the instance or institute "bad" must fire.
rule_files: [alerts.yml]
tests:
  - name: a restart is not an outage
    interval: 1m
    input_series:
      - { series: 'up{instance="bad",job="sealrun-relay"}', values: 1 0x10 }
      - { series: 'up{instance="good",job="sealrun-relay"}', values: 1 0 1x10 }
      - { series: 'up{instance="bad",job="sealrun-worker"}', values: 1 0x10 }
      - { series: 'up{instance="good",job="sealrun-worker"}', values: 1 0x3 1x10 }
      - { series: 'sealrun_relay_peers{instance="bad"}', values: 2x10 }
      - { series: 'sealrun_relay_peers{instance="good"}', values: 2x10 }
      - { series: 'sealrun_relay_peers_up{instance="bad"}', values: 1x10 }
      - { series: 'sealrun_relay_peers_up{instance="good"}', values: 2 1 1 2x10 }
    alert_rule_test:
      - { eval_time: 2m, alertname: SealrunRelayDown }
      - eval_time: 4m
        alertname: SealrunRelayDown
        exp_alerts:
          - exp_labels: { severity: critical, instance: bad, job: sealrun-relay }
            exp_annotations:
              summary: "bad is down, or refuses the scrape's token."
      - { eval_time: 4m, alertname: SealrunWorkerDown }
      - eval_time: 7m
        alertname: SealrunWorkerDown
        exp_alerts:
          - exp_labels: { severity: critical, instance: bad, job: sealrun-worker }
            exp_annotations:
              summary: "bad is down. If another copy has fenced it, its log says so."
      - eval_time: 7m
        alertname: SealrunRelayPeerDown
        exp_alerts:
          - exp_labels: { severity: warning, instance: bad }
            exp_annotations:
              summary: "bad cannot reach every node. If one is gone for good, run `sealrun relay forget`."

  - name: a repair that is soon over is no shortage, nor is an hour's outage a long silence
    interval: 1m
    input_series:
      - { series: 'sealrun_relay_peers{instance="bad"}', values: 2x400 }
      - { series: 'sealrun_relay_peers{instance="good"}', values: 2x400 }
      - { series: 'sealrun_relay_peers_up{instance="bad"}', values: 1x400 }
      - { series: 'sealrun_relay_peers_up{instance="good"}', values: 1x60 2x340 }
      - { series: 'sealrun_relay_short_workers{instance="bad"}', values: 900x30 0x60 7x1500 }
      - { series: 'sealrun_institute_short_workers{institute="bad"}', values: 7x1500 }
      - { series: 'sealrun_institute_short_workers{institute="good"}', values: 9x900 0x600 }
    alert_rule_test:
      - { eval_time: 5h, alertname: SealrunRelayPeerLongSilent }
      - eval_time: 6h10m
        alertname: SealrunRelayPeerLongSilent
        exp_alerts:
          - exp_labels: { severity: critical, instance: bad }
            exp_annotations:
              summary: "bad has missed a node for 6 hours, and one more fault stops workers. Start it, or run `sealrun relay forget`."
      - { eval_time: 2h, alertname: SealrunRelayShortOfCopies }
      - eval_time: 3h
        alertname: SealrunRelayShortOfCopies
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The data of 7 workers is short of copies. Replace no disk. `sealrun relay status` says why it is not yet mended."
      - eval_time: 24h30m
        alertname: SealrunInstituteShortOfCopies
        exp_alerts:
          - exp_labels: { severity: warning, institute: bad }
            exp_annotations:
              summary: "Workers of bad have been short of copies for a day. If every node is up and has room, ask it to run those that `sealrun relay status` names."

  - name: certificates that have 15 days left, then 13 and then 1, unless renewed
    interval: 1m
    input_series:
      - { series: 'sealrun_relay_certificate_expiry_timestamp_seconds{instance="bad"}', values: 1296000x9 1123200x9 86400x9 }
      - { series: 'sealrun_relay_certificate_expiry_timestamp_seconds{instance="good"}', values: 1296000x9 9000000x19 }
    alert_rule_test:
      - { eval_time: 5m, alertname: SealrunRelayCertificateExpiring }
      - eval_time: 15m
        alertname: SealrunRelayCertificateExpiring
        exp_alerts:
          - exp_labels: { severity: warning, instance: bad }
            exp_annotations:
              summary: "The certificate of bad expires within 14 days. Renew it, and send SIGHUP."
      - eval_time: 25m
        alertname: SealrunRelayCertificateExpiring
        exp_alerts:
          - exp_labels: { severity: warning, instance: bad }
            exp_annotations:
              summary: "The certificate of bad expires within 14 days. Renew it, and send SIGHUP."
          - exp_labels: { severity: critical, instance: bad }
            exp_annotations:
              summary: "The certificate of bad expires within 2 days. Renew it, and send SIGHUP."

  - name: a burst is not an overload
    interval: 1m
    input_series:
      - { series: 'sealrun_relay_busy{instance="bad"}', values: 1x60 }
      - { series: 'sealrun_relay_busy{instance="good"}', values: 1x5 0x55 }
      - { series: 'sealrun_relay_laggards{instance="bad"}', values: 1x60 }
      - { series: 'sealrun_relay_laggards{instance="good"}', values: 0 1 0x60 }
      - { series: 'sealrun_relay_dropped_total{instance="bad",reason="memory"}', values: 0+9x60 }
      - { series: 'sealrun_relay_dropped_total{instance="good",reason="memory"}', values: 0 9x60 }
      - { series: 'sealrun_relay_dropped_total{instance="good",reason="gone"}', values: 0+9x60 }
      - { series: 'sealrun_relay_save_failures_total{instance="bad"}', values: 0+9x60 }
      - { series: 'sealrun_relay_save_failures_total{instance="good"}', values: 0 1x60 }
      - { series: 'sealrun_mirror_full_replies_total{instance="bad"}', values: 0+9x60 }
      - { series: 'sealrun_mirror_full_replies_total{instance="good"}', values: 0 1x60 }
    alert_rule_test:
      - { eval_time: 5m, alertname: SealrunRelayDropping }
      - eval_time: 20m
        alertname: SealrunRelayBusy
        exp_alerts:
          - exp_labels: { severity: warning, instance: bad }
            exp_annotations:
              summary: "bad stays near its capacity. Add a node."
      - eval_time: 20m
        alertname: SealrunRelayStraggler
        exp_alerts:
          - exp_labels: { severity: warning, instance: bad }
            exp_annotations:
              summary: "The disk of bad, or another node's network, is far slower than the rest."
      - eval_time: 20m
        alertname: SealrunRelayDropping
        exp_alerts:
          - exp_labels: { severity: warning, instance: bad, reason: memory }
            exp_annotations:
              summary: "bad keeps dropping messages (memory). Add a node, or raise --memory."
      - eval_time: 20m
        alertname: SealrunRelayCannotSave
        exp_alerts:
          - exp_labels: { severity: critical, instance: bad }
            exp_annotations:
              summary: "bad cannot save its rules or usage. Its log says why."
      - eval_time: 20m
        alertname: SealrunMirrorFull
        exp_alerts:
          - exp_labels: { severity: critical, instance: bad }
            exp_annotations:
              summary: "Workers are waiting for room on bad. Check its disk and the quotas."

  - name: a full node, but not a wrong token
    interval: 1m
    input_series:
      - { series: 'sealrun_relay_refusals_total{instance="bad",reason="full"}', values: 0 0 1x20 }
      - { series: 'sealrun_relay_refusals_total{instance="good",reason="token_unknown"}', values: 0+5x20 }
    alert_rule_test:
      - eval_time: 3m
        alertname: SealrunRelayFull
        exp_alerts:
          - exp_labels: { severity: critical, instance: bad, reason: full }
            exp_annotations:
              summary: "bad turns parties away. Add a node, or raise its limit on open files."
      - { eval_time: 20m, alertname: SealrunRelayFull }

  - name: clocks that disagree for good, and for a moment
    interval: 1m
    input_series:
      - { series: 'sealrun_worker_disputed_seconds{instance="bad"}', values: 86400x10 }
      - { series: 'sealrun_worker_disputed_seconds{instance="good"}', values: 0x6 86400x1 0x2 }
    alert_rule_test:
      - eval_time: 8m
        alertname: SealrunWorkerClocksDisagree
        exp_alerts:
          - exp_labels: { severity: critical, instance: bad }
            exp_annotations:
              summary: "Requests for bad wait, since its clock and its mirrors' disagree. `sealrun worker status` says more."

  - name: disks that fill within a day, and within a week
    interval: 1m
    input_series:
      - { series: 'sealrun_mirror_free_bytes{instance="bad"}', values: 1000-1x180 }
      - { series: 'sealrun_mirror_free_bytes{instance="good"}', values: 10000-1x180 }
      - { series: 'sealrun_worker_disk_free_bytes{instance="bad"}', values: 1000-1x180 }
      - { series: 'sealrun_worker_disk_free_bytes{instance="good"}', values: 10000-1x180 }
    alert_rule_test:
      - { eval_time: 30m, alertname: SealrunMirrorFilling }
      - eval_time: 2h
        alertname: SealrunMirrorFilling
        exp_alerts:
          - exp_labels: { severity: warning, instance: bad }
            exp_annotations:
              summary: "At this rate the disk of bad is full within a day."
      - eval_time: 2h
        alertname: SealrunWorkerDiskFilling
        exp_alerts:
          - exp_labels: { severity: warning, instance: bad }
            exp_annotations:
              summary: "At this rate the disk of bad is full within a day."

  - name: a disk that has filled too slowly to be predicted
    interval: 1m
    input_series:
      - { series: 'sealrun_mirror_room_bytes{instance="bad"}', values: 24x30 4x30 }
      - { series: 'sealrun_mirror_size_bytes{instance="bad"}', values: 100x61 }
      - { series: 'sealrun_mirror_room_bytes{instance="good"}', values: 26x61 }
      - { series: 'sealrun_mirror_size_bytes{instance="good"}', values: 100x61 }
    alert_rule_test:
      - { eval_time: 10m, alertname: SealrunMirrorLowOnRoom }
      - eval_time: 20m
        alertname: SealrunMirrorLowOnRoom
        exp_alerts:
          - &low
            exp_labels: { severity: warning, instance: bad }
            exp_annotations:
              summary: "Under a quarter of the disk of bad is left, and it drops nothing by itself. Add space, or run `reclaim`."
      - eval_time: 40m
        alertname: SealrunMirrorLowOnRoom
        exp_alerts:
          - *low
          - exp_labels: { severity: critical, instance: bad }
            exp_annotations:
              summary: "Under 5% of the disk of bad is left, and then jobs will wait. Add space, or run `reclaim`."

  - name: quotas hold on each mirror, so the fullest counts
    interval: 1m
    input_series:
      - { series: 'sealrun_institute_stored_bytes{institute="bad",instance="a"}', values: 95x20 }
      - { series: 'sealrun_institute_stored_bytes{institute="good",instance="a"}', values: 60x20 }
      - { series: 'sealrun_institute_stored_limit_bytes{institute="bad",instance="a"}', values: 100x20 }
      - { series: 'sealrun_institute_stored_limit_bytes{institute="good",instance="a"}', values: 100x20 }
      - { series: 'sealrun_institute_stored_bytes{institute="bad",instance="b"}', values: 10x20 }
      - { series: 'sealrun_institute_stored_bytes{institute="good",instance="b"}', values: 60x20 }
      - { series: 'sealrun_institute_stored_limit_bytes{institute="bad",instance="b"}', values: 100x20 }
      - { series: 'sealrun_institute_stored_limit_bytes{institute="good",instance="b"}', values: 100x20 }
      - { series: 'sealrun_institute_stored_bytes{institute="unlimited",instance="a"}', values: 999x20 }
      - { series: 'sealrun_institute_workers{institute="bad",instance="a"}', values: 19x20 }
      - { series: 'sealrun_institute_workers{institute="good",instance="a"}', values: 5x20 }
      - { series: 'sealrun_institute_workers_limit{institute="bad",instance="a"}', values: 20x20 }
      - { series: 'sealrun_institute_workers_limit{institute="good",instance="a"}', values: 20x20 }
    alert_rule_test:
      - eval_time: 20m
        alertname: SealrunInstituteNearStorageQuota
        exp_alerts:
          - exp_labels: { severity: warning, institute: bad }
            exp_annotations:
              summary: "bad has used 90% of its storage. At the quota its workers take no new jobs."
      - eval_time: 20m
        alertname: SealrunInstituteNearWorkerQuota
        exp_alerts:
          - exp_labels: { severity: warning, institute: bad }
            exp_annotations:
              summary: "bad has used 90% of its places for workers."

  - name: a rotation matters only when its end is near and somebody has missed it
    interval: 1m
    input_series:
      - { series: 'sealrun_institute_token_expiry_timestamp_seconds{institute="bad",instance="a"}', values: 90000x90 }
      - { series: 'sealrun_institute_token_expiry_timestamp_seconds{institute="good",instance="a"}', values: 90000x90 }
      - { series: 'sealrun_institute_expiring_connections{institute="bad",instance="a"}', values: 3x90 }
      - { series: 'sealrun_institute_expiring_connections{institute="good",instance="a"}', values: 3x30 0x60 }
    alert_rule_test:
      - { eval_time: 50m, alertname: SealrunInstituteTokenExpiring }
      - eval_time: 80m
        alertname: SealrunInstituteTokenExpiring
        exp_alerts:
          - exp_labels: { severity: warning, institute: bad }
            exp_annotations:
              summary: "A token of bad expires within a day, and some connections lack the new one."

  - name: a worker that is offline raises that alert alone
    interval: 1m
    input_series:
      - { series: 'sealrun_worker_relay_connected{instance="bad"}', values: 0x40 }
      - { series: 'sealrun_worker_relay_connected{instance="good"}', values: 1x40 }
      - { series: 'sealrun_worker_has_quorum{instance="bad"}', values: 0x40 }
      - { series: 'sealrun_worker_has_quorum{instance="good"}', values: 1x40 }
      - { series: 'sealrun_worker_mirrors{instance="bad"}', values: 3x40 }
      - { series: 'sealrun_worker_mirrors{instance="good"}', values: 3x40 }
      - { series: 'sealrun_worker_mirrors_up{instance="bad"}', values: 0x40 }
      - { series: 'sealrun_worker_mirrors_up{instance="good"}', values: 3x40 }
    alert_rule_test:
      - eval_time: 40m
        alertname: SealrunWorkerOffline
        exp_alerts:
          - exp_labels: { severity: critical, instance: bad }
            exp_annotations:
              summary: "bad cannot reach the relay. `sealrun worker status` says why."
      - { eval_time: 40m, alertname: SealrunWorkerNoQuorum }
      - { eval_time: 40m, alertname: SealrunWorkerMirrorDown }

  - name: a worker that loses one mirror and then another
    interval: 1m
    input_series:
      - { series: 'sealrun_worker_relay_connected{instance="bad"}', values: 1x60 }
      - { series: 'sealrun_worker_relay_connected{instance="good"}', values: 1x60 }
      - { series: 'sealrun_worker_has_quorum{instance="bad"}', values: 1x40 0x20 }
      - { series: 'sealrun_worker_has_quorum{instance="good"}', values: 1x60 }
      - { series: 'sealrun_worker_mirrors{instance="bad"}', values: 3x60 }
      - { series: 'sealrun_worker_mirrors{instance="good"}', values: 3x60 }
      - { series: 'sealrun_worker_mirrors_up{instance="bad"}', values: 2x40 1x20 }
      - { series: 'sealrun_worker_mirrors_up{instance="good"}', values: 2x9 3x50 }
    alert_rule_test:
      - eval_time: 35m
        alertname: SealrunWorkerMirrorDown
        exp_alerts:
          - exp_labels: { severity: warning, instance: bad }
            exp_annotations:
              summary: "A mirror of bad is down, so its results have fewer copies."
      - { eval_time: 35m, alertname: SealrunWorkerNoQuorum }
      - eval_time: 50m
        alertname: SealrunWorkerNoQuorum
        exp_alerts:
          - exp_labels: { severity: critical, instance: bad }
            exp_annotations:
              summary: "bad reaches too few of its mirrors to accept or start jobs."

  - name: a worker that needs a person
    interval: 1m
    input_series:
      - { series: 'sealrun_worker_waiting{instance="bad",reason="space"}', values: 1x70 }
      - { series: 'sealrun_worker_waiting{instance="good",reason="space"}', values: 1x5 0x65 }
      - { series: 'sealrun_worker_paused{instance="bad"}', values: 0x70 }
      - { series: 'sealrun_worker_paused{instance="good"}', values: 1x70 }
      - { series: 'sealrun_worker_paused_tasks{instance="bad"}', values: 1x70 }
      - { series: 'sealrun_worker_paused_tasks{instance="good"}', values: 0x70 }
      - { series: 'sealrun_worker_queued_jobs{instance="bad"}', values: 4x70 }
      - { series: 'sealrun_worker_queued_jobs{instance="good"}', values: 0x70 }
      - { series: 'sealrun_worker_keys{instance="bad"}', values: 95x70 }
      - { series: 'sealrun_worker_keys{instance="good"}', values: 5x70 }
      - { series: 'sealrun_worker_keys_limit{instance="bad"}', values: 100x70 }
      - { series: 'sealrun_worker_keys_limit{instance="good"}', values: 100x70 }
    alert_rule_test:
      - eval_time: 20m
        alertname: SealrunWorkerBlocked
        exp_alerts:
          - exp_labels: { severity: critical, instance: bad, reason: space }
            exp_annotations:
              summary: "Jobs on bad cannot go on (space). `sealrun worker status` says more."
      - { eval_time: 20m, alertname: SealrunWorkerPaused }
      - eval_time: 70m
        alertname: SealrunWorkerPaused
        exp_alerts:
          - exp_labels: { severity: warning, instance: bad }
            exp_annotations:
              summary: "bad is paused, wholly or in part, and jobs wait. Check it, and run `sealrun worker resume`."
      - eval_time: 70m
        alertname: SealrunWorkerNearKeyLimit
        exp_alerts:
          - exp_labels: { severity: warning, instance: bad }
            exp_annotations:
              summary: "bad has spent 90% of its max_keys. At the limit it refuses new keys."

  - name: an interrupted job, but not a failed one
    interval: 1m
    input_series:
      - { series: 'sealrun_worker_jobs_total{instance="bad",state="interrupted"}', values: 0x5 1x80 }
      - { series: 'sealrun_worker_jobs_total{instance="good",state="failed"}', values: 0+1x85 }
    alert_rule_test:
      - eval_time: 10m
        alertname: SealrunWorkerJobInterrupted
        exp_alerts:
          - exp_labels: { severity: warning, instance: bad, state: interrupted }
            exp_annotations:
              summary: "A job on bad was interrupted, and will not run again. Check the instrument."
      - { eval_time: 80m, alertname: SealrunWorkerJobInterrupted }

  - name: a job that a long power cut interrupted, even if the last start counted one too
    interval: 1m
    input_series:
      - { series: 'sealrun_worker_jobs_total{instance="bad",state="interrupted"}', values: 1x99 _x90 1x90 }
      - { series: 'sealrun_worker_term{instance="bad"}', values: 3x99 _x90 4x90 }
      # Only the scrapes of this one were cut.
      - { series: 'sealrun_worker_jobs_total{instance="good",state="interrupted"}', values: 1x99 _x90 1x90 }
      - { series: 'sealrun_worker_term{instance="good"}', values: 3x99 _x90 3x90 }
    alert_rule_test:
      - { eval_time: 90m, alertname: SealrunWorkerJobInterrupted }
      - eval_time: 195m
        alertname: SealrunWorkerJobInterrupted
        exp_alerts:
          - exp_labels: { severity: warning, instance: bad, state: interrupted }
            exp_annotations:
              summary: "A job on bad was interrupted, and will not run again. Check the instrument."
      - { eval_time: 260m, alertname: SealrunWorkerJobInterrupted }

  - name: a new disk that cannot reach every node
    interval: 1m
    input_series:
      - { series: 'sealrun_mirror_has_vote{instance="bad"}', values: 0x10 }
      - { series: 'sealrun_mirror_has_vote{instance="good"}', values: 0 1x9 }
    alert_rule_test:
      - eval_time: 6m
        alertname: SealrunMirrorHasNoVote
        exp_alerts:
          - exp_labels: { severity: warning, instance: bad }
            exp_annotations:
              summary: "The new disk of bad has not merged from every node. Replace no other disk."
