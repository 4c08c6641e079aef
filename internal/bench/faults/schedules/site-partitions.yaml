# The links between three sites fail, for nodes and clients alike. Only reads at an isolated or slowed site may fail.
duration: 30s
profile_overrides: [cluster_settings.fault_injection=true]
scenarios:
  - name: isolate-$site
    for_each: {site: [site-0, site-1, site-2]}
    steps: [isolate-site $site, wait 8s]
  - name: cut-site-$first-$second
    for_each: {first: ["0"], second: ["1", "2"]}
    steps: &cut [cut-sites site-$first site-$second, wait 8s, await-publication]
  - name: cut-site-$first-$second
    for_each: {first: ["1"], second: ["2"]}
    steps: *cut
  - name: drop-site-$from-to-$to
    for_each: {from: ["0"], to: ["1", "2"]}
    steps: &drop [drop-site-traffic site-$from site-$to, wait 8s, await-publication]
  - name: drop-site-$from-to-$to
    for_each: {from: ["1"], to: ["0", "2"]}
    steps: *drop
  - name: drop-site-$from-to-$to
    for_each: {from: ["2"], to: ["0", "1"]}
    steps: *drop
  - name: slow-site
    steps: [slow-site leading-site 400ms 10, wait 15s]
