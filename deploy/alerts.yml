# Prometheus alert rules. Name the scrape jobs sealrun-relay and sealrun-worker.
# The rules about institutes need a scrape with the relay's --metrics-secret.
groups:
  - name: sealrun-relay
    rules:
      - alert: SealrunRelayDown
        expr: up{job="sealrun-relay"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is down, or refuses the scrape's token."
      - alert: SealrunRelayPeerDown
        expr: sealrun_relay_peers_up < sealrun_relay_peers
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot reach every node. If one is gone for good, run `sealrun relay forget`."
      - alert: SealrunRelayPeerLongSilent
        expr: sealrun_relay_peers_up < sealrun_relay_peers
        for: 6h
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has missed a node for 6 hours, and one more fault stops workers. Start it, or run `sealrun relay forget`."
      - alert: SealrunRelayShortOfCopies
        expr: max(sealrun_relay_short_workers) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The data of {{ $value }} workers is short of copies. Replace no disk. `sealrun relay status` says why it is not yet mended."
      - alert: SealrunMirrorHasNoVote
        expr: sealrun_mirror_has_vote == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The new disk of {{ $labels.instance }} has not merged from every node. Replace no other disk."
      - alert: SealrunRelayCertificateExpiring
        expr: sealrun_relay_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days. Renew it, and send SIGHUP."
      - alert: SealrunRelayCertificateExpiring
        expr: sealrun_relay_certificate_expiry_timestamp_seconds - time() < 2 * 86400
        labels: { severity: critical }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 2 days. Renew it, and send SIGHUP."
      - alert: SealrunRelayBusy
        expr: avg_over_time(sealrun_relay_busy[30m]) > 0.9
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} stays near its capacity. Add a node."
      - alert: SealrunRelayStraggler
        expr: avg_over_time(sealrun_relay_laggards[10m]) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }}, or another node's network, is far slower than the rest."
      - alert: SealrunRelayDropping
        expr: rate(sealrun_relay_dropped_total{reason=~"memory|queue_full"}[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps dropping messages ({{ $labels.reason }}). Add a node, or raise --memory."
      - alert: SealrunRelayFull
        expr: increase(sealrun_relay_refusals_total{reason="full"}[10m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} turns parties away. Add a node, or raise its limit on open files."
      - alert: SealrunRelayCannotSave
        expr: rate(sealrun_relay_save_failures_total[5m]) > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot save its rules or usage. Its log says why."
      - alert: SealrunMirrorFilling
        expr: predict_linear(sealrun_mirror_free_bytes[6h], 86400) < 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "At this rate the disk of {{ $labels.instance }} is full within a day."
      - alert: SealrunMirrorLowOnRoom
        expr: sealrun_mirror_room_bytes < 0.25 * sealrun_mirror_size_bytes
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Under a quarter of the disk of {{ $labels.instance }} is left, and it drops nothing by itself. Add space, or run `reclaim`."
      - alert: SealrunMirrorLowOnRoom
        expr: sealrun_mirror_room_bytes < 0.05 * sealrun_mirror_size_bytes
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Under 5% of the disk of {{ $labels.instance }} is left, and then jobs will wait. Add space, or run `reclaim`."
      - alert: SealrunMirrorFull
        expr: rate(sealrun_mirror_full_replies_total[5m]) > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "Workers are waiting for room on {{ $labels.instance }}. Check its disk and the quotas."

  - name: sealrun-institute
    rules:
      - alert: SealrunInstituteNearStorageQuota
        expr: max by (institute) (sealrun_institute_stored_bytes / sealrun_institute_stored_limit_bytes) > 0.9
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.institute }} has used 90% of its storage. At the quota its workers take no new jobs."
      - alert: SealrunInstituteShortOfCopies
        expr: max by (institute) (sealrun_institute_short_workers) > 0
        for: 1d
        labels: { severity: warning }
        annotations:
          summary: "Workers of {{ $labels.institute }} have been short of copies for a day. If every node is up and has room, ask it to run those that `sealrun relay status` names."
      - alert: SealrunInstituteNearWorkerQuota
        expr: max by (institute) (sealrun_institute_workers / sealrun_institute_workers_limit) > 0.9
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.institute }} has used 90% of its places for workers."
      - alert: SealrunInstituteTokenExpiring
        expr: |
          sum by (institute) (sealrun_institute_expiring_connections) > 0
          and min by (institute) (sealrun_institute_token_expiry_timestamp_seconds) - time() < 86400
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A token of {{ $labels.institute }} expires within a day, and some connections lack the new one."

  - name: sealrun-worker
    rules:
      - alert: SealrunWorkerDown
        expr: up{job="sealrun-worker"} == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is down. If another copy has fenced it, its log says so."
      - alert: SealrunWorkerOffline
        expr: sealrun_worker_relay_connected == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot reach the relay. `sealrun worker status` says why."
      - alert: SealrunWorkerNoQuorum
        expr: sealrun_worker_has_quorum == 0 and sealrun_worker_relay_connected == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reaches too few of its mirrors to accept or start jobs."
      - alert: SealrunWorkerMirrorDown
        expr: sealrun_worker_mirrors_up < sealrun_worker_mirrors and sealrun_worker_has_quorum == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "A mirror of {{ $labels.instance }} is down, so its results have fewer copies."
      - alert: SealrunWorkerBlocked
        expr: sealrun_worker_waiting{reason=~"space|fault"} == 1
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "Jobs on {{ $labels.instance }} cannot go on ({{ $labels.reason }}). `sealrun worker status` says more."
      - alert: SealrunWorkerClocksDisagree
        expr: sealrun_worker_disputed_seconds > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Requests for {{ $labels.instance }} wait, since its clock and its mirrors' disagree. `sealrun worker status` says more."
      - alert: SealrunWorkerPaused
        expr: (sealrun_worker_paused == 1 or sealrun_worker_paused_tasks > 0) and sealrun_worker_queued_jobs > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is paused, wholly or in part, and jobs wait. Check it, and run `sealrun worker resume`."
      - alert: SealrunWorkerJobInterrupted
        # increase() misses a job that was counted before the first scrape after a restart.
        expr: |
          sealrun_worker_jobs_total{state="interrupted"} > 0 unless (
            sealrun_worker_jobs_total == last_over_time(sealrun_worker_jobs_total{state="interrupted"}[7d] offset 1h)
            unless ignoring (state) sealrun_worker_term != last_over_time(sealrun_worker_term[7d] offset 1h)
          )
        labels: { severity: warning }
        annotations:
          summary: "A job on {{ $labels.instance }} was interrupted, and will not run again. Check the instrument."
      - alert: SealrunWorkerDiskFilling
        expr: predict_linear(sealrun_worker_disk_free_bytes[6h], 86400) < 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "At this rate the disk of {{ $labels.instance }} is full within a day."
      - alert: SealrunWorkerNearKeyLimit
        expr: sealrun_worker_keys > 0.9 * sealrun_worker_keys_limit
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has spent 90% of its max_keys. At the limit it refuses new keys."
