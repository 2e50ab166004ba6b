# Prometheus alert rules for gateways scraped under the job name "interisland".
groups:
  - name: interisland
    rules:
      - alert: InterislandNodeDown
        expr: up{job="interisland"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped. Start it, or replace it."
      - alert: InterislandNodeRefusing
        expr: interisland_answering == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses lookups: it is catching up, or has no majority."
      - alert: InterislandAlarm
        expr: interisland_alarm == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.kind }} ({{ $labels.subject }}). `interisland status` gives the cause and the remedy."
      - alert: InterislandDiskNearlyFull
        expr: interisland_disk_nearly_full == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses updates and tickets until it has more disk."
      - alert: InterislandBackupOld
        expr: interisland_backup_age_seconds > 2 * 86400
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The island of {{ $labels.instance }} has had no backup for two days. See `journalctl -u interisland-backup`."
      - alert: InterislandZonesStale
        expr: interisland_zones_stale > 0
        for: 10m
        labels: { severity: info }
        annotations:
          summary: "{{ $value }} zones are past their bounds. That is normal in a long blackout."
      - alert: InterislandMissesWithoutTickets
        expr: rate(interisland_dns_events_total{event="no_ticket"}[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} turns misses away: a client is past a limit, or the disk is full."
      - alert: InterislandFrequentElections
        expr: changes(interisland_log_term[15m]) > 3
        labels: { severity: warning }
        annotations:
          summary: "The island of {{ $labels.instance }} keeps changing leader. Check its network and disks."
