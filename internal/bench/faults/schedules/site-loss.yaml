# The site with the most leaders is lost at twice the read rate. Its clients survive. No read or append may fail.
duration: 30s
profile_overrides: [cluster_settings.fault_injection=true]
scenarios:
  - name: site-loss
    steps:
      - scale-reads 2
      - wait 3s
      - select lost leading-site
      - lose-site lost
      - wait 15s
      - await-publication
      # A member of a Raft group is the worst case, because its group is left without a majority meanwhile.
      - select-one restarted outbox,coordinator,!lost
      - kill restarted
      - start restarted
      - await-serving restarted
      - await-publication
      # The measured figures show what the rebuild costs the other sites.
      - wait 2s
      - measure-other-sites lost
      - rebuild-site lost
      - await-replicas
