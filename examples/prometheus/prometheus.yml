# Scrapes a pool. Any server answers for all of it, so list one, or an address that balances over them.
global:
  scrape_interval: 15s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: trimtab
    scheme: https
    tls_config:
      # The pool's authority. Without a certificate of your own, it is api-ca.pem in the server's folder.
      ca_file: /etc/prometheus/trimtab-ca.pem
    static_configs:
      - targets: ["localhost:7400"]
    authorization:
      # An admin's token sees every job; any other sees its owner's.
      credentials_file: /etc/prometheus/trimtab-token
