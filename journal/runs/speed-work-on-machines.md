# The speed work on separate machines

2027-01-08. Two questions that 32 cores cannot answer, written before the machines were borrowed:

1. [Stragglers](../design/stragglers.md) and [the judge of slow enclosures](../design/slow-enclosures.md) were tuned on shaped links, and [made the NFS stall worse](main-job-after-the-speed-work.md) where 80 over 24 share one machine.
   With links and cores of their own, do they beat b52cb85, and is a healthy enclosure avoided?
2. On one machine, CPU sets the rate of small files. What sets it when every node has cores to spare?
