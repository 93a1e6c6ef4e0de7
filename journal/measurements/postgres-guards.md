# Why PostgreSQL rebuilds missed their guards

## Questions for separate machines

One of twelve rebuilds held every guard. On one machine all servers share a disk and cores, so only separate ones can answer these:

1. How often does a window without any rebuild miss the latency guard on these hosts?
2. In which phase, on which server and for what do the slow requests wait?
3. Which steps make up the longest write pauses?
4. What does each remedy gain, and how much rebuild time does it cost?
