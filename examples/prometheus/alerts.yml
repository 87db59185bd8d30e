groups:
  - name: trimtab
    rules:
      - alert: TrimtabDropsHigh
        expr: avg_over_time(trimtab_job_dropped_ratio[10m]) > 0.01
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Job {{ $labels.id }} drops {{ $value | humanizePercentage }} of its assignments"
          remedy: "`trimtab status {{ $labels.id }}` says which layers and sources, and what to change."

      - alert: TrimtabReroutingHigh
        expr: avg_over_time(trimtab_job_rerouted_ratio[10m]) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Job {{ $labels.id }} reroutes {{ $value | humanizePercentage }} of its assignments"
          remedy: "`trimtab status {{ $labels.id }}` says what to change."

      - alert: TrimtabHostsUneven
        expr: avg_over_time(trimtab_job_busiest_host_ratio[10m]) > 1.3
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The busiest host of job {{ $labels.id }} has over 1.3 times the mean load"
          remedy: "Check that balance.spill is on and balance.controller is steer."

      - alert: TrimtabJobStalled
        expr: trimtab_job_state{state="stalled"} == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Job {{ $labels.id }} cannot save steps"
          remedy: "`trimtab status {{ $labels.id }}` says why."

      - alert: TrimtabNoProgress
        expr: changes(trimtab_job_saved_step[10m]) == 0 and on (id) trimtab_job_state{state="running"}
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Job {{ $labels.id }} has hosts but saves no step"
          remedy: "Look at the logs of the hosts that `trimtab status {{ $labels.id }}` lists."

      - alert: TrimtabLossSpike
        expr: trimtab_job_loss_spiking == 1 or changes(trimtab_job_loss_spike_step[30m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "The loss of job {{ $labels.id }} has spiked"
          remedy: "`trimtab status` names a step from before it, and the fork that goes back there."

      - alert: TrimtabCopiesMissing
        expr: trimtab_job_files_short_of_copies > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Saved files of job {{ $labels.id }} have too few copies"
          remedy: "Repair needs live hosts with free disk: see `trimtab hosts`."

      - alert: TrimtabHostQuarantined
        expr: trimtab_hosts{state="quarantined"} > 0
        labels: { severity: critical }
        annotations:
          summary: "A host computed wrongly, and the jobs that it helped compute may be spoiled"
          remedy: "`trimtab hosts` names it, and `trimtab status` marks its jobs. Test it, then drain or readmit it."

      - alert: TrimtabPoolDown
        expr: max(up{job="trimtab"}) == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No server of the pool answers"
          remedy: "Check the servers and the metadata store's quorum. Saved steps are safe meanwhile."
