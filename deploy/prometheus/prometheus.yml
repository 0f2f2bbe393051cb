# `gridtwin cluster targets CONFIG > gridtwin-targets.json` lists the nodes. See docs/administrators.md.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: gridtwin
    authorization:
      credentials_file: gridtwin-credential
    tls_config:
      ca_file: gridtwin-ca.pem
    file_sd_configs:
      - files: [gridtwin-targets.json]
