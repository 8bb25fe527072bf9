# One member's metrics silence the alerts of every group

A model tester found it with Prometheus 2.42, real nodes and a mock as the corrupt member. Another model fixed it.

**How it showed.** Four lines on one `/metrics` page stopped `DilmunQuorumLost` and `DilmunRefreshOverdue` for all groups. One more series stopped `DilmunRequestsRefused`.

**Cause.** A colon is valid in a scraped name, so a target can export the name of a recorded series. Two such series that differ only in `severity` fail the alert rule, and one raises or hides the alert.
The join that adds `group` to the signing requests failed on a series that already had it. The [earlier test](monitoring-trust.md) had a list of metrics that was written by hand, without the recorded ones.

**Fix.** Each scraped series has an `instance`. No recorded one has it now, and each rule selects them with `instance=""`. The join aggregates first.
The example configuration gives each target its `group`, ignores its timestamps, and limits its samples and labels.

**A wrong guess.** The records `instance:...` looked harmless, because a member can only falsify its own. But a scraped sample with the same labels and time makes the record's append fail. The generated test showed that.

**What remains.** The limits bound one scrape. A member that changes its label values at each scrape still grows Prometheus's memory. That was not measured.

**Tests.** `TestNoScrapedSeriesMakesARuleFail` takes every metric and label from the rule file, and requires that each alert rule has had a result.
It and `TestScrapedSeriesWithTheNameOfARecordedOneChangesNoAlert` failed before.
