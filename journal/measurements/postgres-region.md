# Regions of real PostgreSQL servers

## Questions for separate machines

One machine runs about 30 real servers, and they share its disk. So these need many machines:

1. With 1,000 real servers, is a server's idle cost within 20% of that with 100? Does a drain of 100 of them end, and does `audit` pass?
2. With 16 chains of servers that have standbys, is the rate 80% of 16 times one chain's, and 10 tenants a second? Do the guards hold
   once the clients are spread over enough gateways?
3. Does such a campaign end by itself, without a lost write, after partitions, pauses and kills?
