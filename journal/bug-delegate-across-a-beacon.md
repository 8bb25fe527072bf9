# The agent returned a session certificate that never signed

A model tester found it in the fix for [postdated certificates](bug-session-lifetime.md), whose author had recorded it as a cost.

**How it showed.** On real processes, the group's first beacon fell between the two calls of `Delegate` to an agent of 82e9f125. The second call succeeded, and every signer refused its certificate.
By reading, a restarted or a second agent of this release did the same at each beacon: for 1 in 300 owners who take 10 s to sign. With 82e9f125 these programs had worked.

**Cause.** Such an agent joins the owner's signature with the key's present generation, and only signers verify it.

**Fix.** If the signature fails, a signer verifies it for the generation of the preceding beacon, and then applies that generation's limits. So it accepts only what the owner's own statement allows.
It derives that generation from the key's present one, so revocations hold. The cache holds the statement that was really signed. A second model reviewed the rule.

A field for the generation in the second call was rejected, because existing programs do not send it. Trying every beacon would cost 866 verifications.

**Cost.** One more verification per request with such a certificate or an invalid one. After two beacons, only the agent that had the first call still makes a valid certificate.

**Tests.** Both in `groupstate/previousbeacon_test.go` failed before.
