package codec

// CountValues returns the number of values in data, without decoding any. The memory that
// decoding takes is proportional to it. For malformed data, which no decoder accepts, it is at most len(data).
func CountValues(data []byte) (count int) {
	const byteString, textString, firstSized, lastSized = 2, 3, 24, 27
	// RFC 8949, section 3: a head has the major type, and an argument of 5 bits or of the 1, 2, 4 or 8 bytes after it.
	for ; len(data) > 0; count++ {
		majorType, argument := data[0]>>5, uint64(data[0]&31)
		if data = data[1:]; firstSized <= argument && argument <= lastSized {
			size := min(1<<(argument-firstSized), len(data))
			argument = 0
			for _, digit := range data[:size] {
				argument = argument<<8 | uint64(digit)
			}
			data = data[size:]
		}
		if majorType == byteString || majorType == textString {
			data = data[min(argument, uint64(len(data))):]
		}
	}
	return count
}
