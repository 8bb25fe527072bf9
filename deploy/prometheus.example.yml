# Lists one target per node. `dilmun node init --metrics-host` makes the port
# reachable. Give each fleet its own job, whose name starts with "dilmun".
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: dilmun
    # A corrupt member chooses neither its group nor the time of a sample, and cannot exceed the limits of a query.
    honor_timestamps: false
    sample_limit: 10000
    label_limit: 30
    label_value_length_limit: 200
    body_size_limit: 4MB
    static_configs:
      - targets:
          - vault-a1.example.com:7402
          - vault-b1.example.com:7402
        labels: {group: "0"}
      - targets:
          - vault-b1.example.com:7405
        labels: {group: "1"}
