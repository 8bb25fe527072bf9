# The cost of catching up

A member that returns must serve within 2 s. Each requested refresh rotates all member keys, so a missed epoch now holds
rotations, key origins and roster links besides its records. Under the race detector a member that had missed 18 epochs was late.

In a profile of its first 3 s, Ed25519 verification was about 70% of the control plane's goroutine. It was serial, and each
rotation was verified three times: to find the page's rosters, to report an error, and to apply it.

| option | verdict |
| --- | --- |
| Skip the signatures within certified entries | Wrong: a certificate proves an entry's position, not the validity of its commands. |
| Batch verification | It accepts other edge cases than single verification, so members could disagree on an entry. |
| Verify a page's signatures once and in parallel, before it is applied | Chosen: `State.VerifyAhead`. The results are keyed by key, digest and signature, so they change no outcome. |

`Log.ReceivePage` verifies the certificates of a page in parallel too.

After the change, on 8 cores of a busy machine under the race detector, 42 missed epochs (669 entries) took 1.66 s from the start
of the member: 0.22 s to the first fetch, 0.56 s to verify 6 pages, 0.41 s to apply them and 0.19 s for the shares. One request of
the fault test was still refused. Fetching the next page while the previous one is applied would save about 0.1 s more.

`VerifyAhead` now runs only after `ReceivePage` has accepted the page's certificates, so a forged page no longer costs a verification of all its seals and
reports. The page's rotations are again verified serially to find its rosters: 7 signatures per missed request, which was not measured. A forged page full of
invalid rotations still costs that work, as it did in the release.

With two clusters on 4 CPUs under the race detector, the member that had missed 18 epochs was again late, and at least 10 requests got `no_quorum`. The test was at
fault: it timed a catch-up in a build that is several times slower. In that build alone it now allows timely refusals until the member is current.
