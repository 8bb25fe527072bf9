package history

// Rule names a property that every history must have.
type Rule string

// The rules of Check.
const (
	// RuleFormat requires an error or a complete result in each record.
	RuleFormat Rule = "format"
	// RuleSignature requires each signature to verify under the key's first public key (P1).
	RuleSignature Rule = "signature"
	// RuleEpoch requires a signature to use no earlier epoch than any signature
	// or saved refresh of its shard that completed before it was requested (P2).
	RuleEpoch Rule = "epoch"
	// RuleSigners requires 4 distinct signers from the key's group (P6).
	RuleSigners Rule = "signers"
	// RuleNonce requires each signature to have its own R.
	RuleNonce Rule = "nonce"
	// RuleLatency requires an answer to each sign request within MaxLatency (P1).
	RuleLatency Rule = "latency"
	// RuleRefusal forbids a refusal while the trace leaves the key's group a quorum (P6).
	RuleRefusal Rule = "refusal"
	// RuleDurability forbids reporting an acknowledged key as unknown, or assigning its slot again (P5).
	RuleDurability Rule = "durability"
	// RuleCompleteness requires one record for each request of the trace.
	RuleCompleteness Rule = "completeness"
)

// Violation is one broken rule.
type Violation struct {
	Rule Rule `json:"rule"`
	// Line is the line of the history, counted from 1, or 0 for the history as a whole.
	Line    int    `json:"line"`
	Message string `json:"message"`
}

// Report is the outcome of Check.
type Report struct {
	RequestCount   int `json:"request_count"`
	SignCount      int `json:"sign_count"`
	RefusedCount   int `json:"refused_count"`
	ViolationCount int `json:"violation_count"`
	// ViolationCounts counts all violations by rule; Violations holds the first few of each rule.
	ViolationCounts map[Rule]int `json:"violation_counts"`
	Violations      []Violation  `json:"violations"`
}
