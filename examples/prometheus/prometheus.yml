# Scrapes a pool. Any server answers for all of it, so list one, or an address that balances over them.
global:
  scrape_interval: 15s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: trimtab
    # With `scheme: https` and `tls_config: {ca_file: ...}` for a server beyond loopback.
    static_configs:
      - targets: ["127.0.0.1:7400"]
    authorization:
      # An admin's token sees every job; any other sees its owner's.
      credentials_file: /etc/prometheus/trimtab-token
