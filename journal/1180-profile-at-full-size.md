# 1180: The profile of the nightly cycle at full size

**Question for a machine of its own.** `production` takes 10.8 index cores with 40 million files and 6.4 with 600,000 (entry 1085). Which code takes the difference? And what does `partitions` spend its 18 cores on?
