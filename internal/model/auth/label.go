package auth

// GeneratedIDPrefix starts a request ID that nobody repeats. Beside a label it names no key, which saves a step.
const GeneratedIDPrefix = "generated:"
