package client

// MaxWaitingCount is the number of requests of one kind that may wait for a group.
const MaxWaitingCount = maxWaitingCount
