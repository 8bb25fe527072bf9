# A stop right after the removal of the data directory loses the shares

A model found it on real processes. It removed the data directories of 7 running nodes and stopped them within a second. The logs were written back, the shard files were not, and every key was lost.

`sharestore.Store.Close` rewrote shard files only if the log store had already recorded the removal. It now checks the log's file itself, which costs one `stat` at a stop.

`TestCloseRewritesShardFilesThatWereRemovedSinceTheLastScrub` fails without the fix. A node that is killed in that second still loses its shares.
