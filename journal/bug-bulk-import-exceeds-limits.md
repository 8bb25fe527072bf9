# A bulk import exceeded the limits of its own requests

Model testers found both faults. Each repetition failed in the same way.

| fault | cause | fix |
| --- | --- | --- |
| With 2 or more groups, 2,048 keys on one curve got "count is 1055, expected 1 to 1024". | A batch has 1,024 keys per group on average, and the importer reserved a group's whole part at once. The earlier bulk tests had one group, or few keys. | It reserves at most 1,024. The loop already continued after a short reservation. |
| In JSON, 64 keys with large owner sets exceeded the 128 KiB of a request. | Calls were split by count only. | `CountImportsPerCall` allows for the largest owner, with the node's own constant for the limit. |

Owners above 384 bytes now give smaller calls in every protocol, down to 45 keys. `TestBulkImportStaysWithinTheLimitsOfRequests` has a case for each, and both failed without the fix.
