# Recovery and key replacement with hundreds of clients

## The stale member under the race detector

With 42 missed epochs the instrumented member used 7 s of CPU time on a busy machine, and a request has 1.75 s.
