package field

import "math/bits"

// Power sets z = x^exponent for a public exponent other than zero. It suits
// exponents with long runs of ones, such as those derived from p.
func (f Field) Power(z, x, exponent *Element) {
	isSet := func(bit int) bool { return bit >= 0 && exponent[bit/64]>>(bit%64)&1 == 1 }
	countOnes := func(bit int) (count uint) {
		for isSet(bit - int(count)) {
			count++
		}
		return count
	}
	bit := 255
	for !isSet(bit) {
		bit--
	}
	// runs[k] is x to the power whose binary form is 2^k ones.
	runs := [9]Element{*x}
	maxLevel := bits.Len(countOnes(bit)) - 1
	for level := range maxLevel {
		runs[level+1] = runs[level]
		f.appendBits(&runs[level+1], &runs[level], 1<<level)
	}
	*z = runs[maxLevel]
	for bit -= 1 << maxLevel; bit >= 0; {
		if level := min(bits.Len(countOnes(bit))-1, maxLevel); level < 0 {
			f.Square(z, z)
			bit--
		} else {
			f.appendBits(z, &runs[level], 1<<level)
			bit -= 1 << level
		}
	}
}

// appendBits sets z = z^(2^bitCount) * factor.
func (f Field) appendBits(z, factor *Element, bitCount int) {
	for range bitCount {
		f.Square(z, z)
	}
	f.Multiply(z, z, factor)
}
