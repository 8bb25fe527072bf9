package field

// Assign sets z = x if mask is all ones, and leaves z unchanged if it is zero.
func Assign(z, x *Element, mask uint64) {
	z[0] ^= (z[0] ^ x[0]) & mask
	z[1] ^= (z[1] ^ x[1]) & mask
	z[2] ^= (z[2] ^ x[2]) & mask
	z[3] ^= (z[3] ^ x[3]) & mask
}

// TableSize is the number of entries in a Table.
const TableSize = 16

// Table holds elements by limb and then by index.
type Table [len(Element{})][TableSize]uint64

// Set stores x at a public index.
func (t *Table) Set(index int, x *Element) {
	t[0][index], t[1][index], t[2][index], t[3][index] = x[0], x[1], x[2], x[3]
}

// LookupVarTime sets z to the entry at a public index.
func (t *Table) LookupVarTime(z *Element, index uint64) {
	z[0], z[1], z[2], z[3] = t[0][index], t[1][index], t[2][index], t[3][index]
}

// Lookup sets z to the entry at an index below TableSize. It reads every entry,
// so index may be secret.
func (t *Table) Lookup(z *Element, index uint64) {
	var r0, r1, r2, r3 uint64
	// Bit 0 of selector belongs to entry i.
	selector := uint64(1) << (index % TableSize)
	for i := 0; i < TableSize-3; i += 4 {
		mask := -(selector & 1)
		r0, r1, r2, r3 = r0|t[0][i]&mask, r1|t[1][i]&mask, r2|t[2][i]&mask, r3|t[3][i]&mask
		mask = -(selector >> 1 & 1)
		r0, r1, r2, r3 = r0|t[0][i+1]&mask, r1|t[1][i+1]&mask, r2|t[2][i+1]&mask, r3|t[3][i+1]&mask
		mask = -(selector >> 2 & 1)
		r0, r1, r2, r3 = r0|t[0][i+2]&mask, r1|t[1][i+2]&mask, r2|t[2][i+2]&mask, r3|t[3][i+2]&mask
		mask = -(selector >> 3 & 1)
		r0, r1, r2, r3 = r0|t[0][i+3]&mask, r1|t[1][i+3]&mask, r2|t[2][i+3]&mask, r3|t[3][i+3]&mask
		selector >>= 4
	}
	z[0], z[1], z[2], z[3] = r0, r1, r2, r3
}
