# An import under a rate limit ended during its lookups

A model tester imported 1,100 keys with a credential that may send 50 requests per second. The call failed after 20 s with `rate_limited` and no key.

**Wrong guess.** With several operators the profile's topology lacks the credential, so the importer does not know the limit. The control with the newest topology failed too, and refused calls are halved anyway.

**Cause.** A batch looks up its 1,024 labels before it creates any key, which takes about 20 s at that limit. Only a result restarted the stall timeout, and an unused label is none.

**Fix.** The answer to a key's first lookup restarts it too. Later rounds do not, because they may repeat without end.

**Cost.** None.

**Test.** `TestAnsweredLookupRestartsTheImportStallTimeout` fails without the fix.
