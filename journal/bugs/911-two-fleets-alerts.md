# Bug 911: two fleets hid each other's alerts

**Found by** scraping two fleets with one Prometheus. The smaller paged falsely, and a healthy one hid the other's lost leaders.

**The cause.** The rules added up all nodes.

**The fix.** Each node tells [its fleet's id](../renewing-credentials.md#the-fleets-id-in-the-metrics), and every rule and panel
that adds up nodes goes by it.

**Test.** The last case of `deploy/prometheus/alerts_test.yml`.
