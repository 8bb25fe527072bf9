// Package scenario holds scripted fault tests on the simulated group. The
// simulator's checker verifies the promises during each, in addition to the
// test's own assertions. A corrupt member is an honest one whose messages the
// test drops, alters or forges. journal/fault-coverage.md is the index.
package scenario
