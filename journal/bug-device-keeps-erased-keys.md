# Open bug: a device can keep erased shares

A model found it by comparing the documents with P3. A node overwrites the old sealing key, but an SSD can remap the block, and a snapshot can keep it. No test can read below the block device.

**Argument.** After a power cut of all 7 members, each must open its shares from its own disk. So a device that keeps every block as it was at that moment keeps those shares, whatever the node writes later.

Another model tried to refute that, by reading.

| attempt | result |
| --- | --- |
| Let the peers hold a part of each sealing key. | They need it after the same power cut, so it is on their devices. It would only raise the number of devices that a thief needs, and a restart would need a peer. |
| Spread the key over many blocks, as LUKS does. | It lowers the odds under remapping, and does nothing against a snapshot. |
| Discard the blocks securely. | That needs the raw device and its support, and does not reach a snapshot. |
| Keep the key in a TPM. | It works, but needs that hardware, and is a new keystore. |

**Verdict.** The argument holds for a keystore that is a file.
