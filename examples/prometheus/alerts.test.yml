# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: each trouble fires its alert, and a healthy job none
    interval: 1m
    input_series:
      - { series: 'trimtab_job_dropped_ratio{id="drops"}', values: 0.05x20 }
      - { series: 'trimtab_job_rerouted_ratio{id="reroutes"}', values: 0.2x20 }
      - { series: 'trimtab_job_busiest_host_ratio{id="uneven"}', values: 1.6x20 }
      - { series: 'trimtab_job_state{id="stalled", state="stalled"}', values: 1x20 }
      - { series: 'trimtab_job_state{id="stuck", state="running"}', values: 1x20 }
      - { series: 'trimtab_job_saved_step{id="stuck"}', values: 7x20 }
      - { series: 'trimtab_job_files_short_of_copies{id="thin"}', values: 3x20 }
      - { series: 'trimtab_job_loss_spiking{id="diverged"}', values: 1x20 }
      - { series: 'trimtab_job_loss_spike_step{id="recovered"}', values: 0x10 140x9 }
      - { series: 'trimtab_job_loss_spiking{id="healthy"}', values: 0x20 }
      - { series: 'trimtab_job_loss_spike_step{id="healthy"}', values: 0x20 }
      - { series: 'trimtab_job_dropped_ratio{id="healthy"}', values: 0.001x20 }
      - { series: 'trimtab_job_rerouted_ratio{id="healthy"}', values: 0.02x20 }
      - { series: 'trimtab_job_busiest_host_ratio{id="healthy"}', values: 1.05x20 }
      - { series: 'trimtab_job_state{id="healthy", state="running"}', values: 1x20 }
      - { series: 'trimtab_job_saved_step{id="healthy"}', values: 0+30x20 }
      - { series: 'trimtab_job_files_short_of_copies{id="healthy"}', values: 0x20 }
      - { series: 'up{job="trimtab"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (alertname, id) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="TrimtabDropsHigh", id="drops"}', value: 1 }
          - { labels: '{alertname="TrimtabReroutingHigh", id="reroutes"}', value: 1 }
          - { labels: '{alertname="TrimtabHostsUneven", id="uneven"}', value: 1 }
          - { labels: '{alertname="TrimtabJobStalled", id="stalled"}', value: 1 }
          - { labels: '{alertname="TrimtabNoProgress", id="stuck"}', value: 1 }
          - { labels: '{alertname="TrimtabLossSpike", id="diverged"}', value: 1 }
          - { labels: '{alertname="TrimtabLossSpike", id="recovered"}', value: 1 }
          - { labels: '{alertname="TrimtabCopiesMissing", id="thin"}', value: 1 }
