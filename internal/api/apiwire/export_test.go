package apiwire

const OddYPrefix = oddYPrefix

var ConnectCodes = connectCodes
