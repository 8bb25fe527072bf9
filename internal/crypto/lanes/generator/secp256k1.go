package main

// The formulas are the complete ones of Renes, Costello and Batina (ePrint 2015/1060, algorithms 7 to 9).

// tripleB is 3b, for y^2 = x^3 + b.
const tripleB = 3 * 7

// beta is the cube root of 1 with lambda * (x, y) = (beta * x, y).
const beta = "7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee"

var secp256k1 = curve{name: "Secp256k1", layouts: []layout{
	{limbCount: wideLimbCount, limbWidth: 52, laneLimit: 0x1p63, maxStoredLimb: 33 << 52 / 32, fold: (1<<32 + 977) << 4, maxColumn: 0x1p109},
	newNarrowLayout((1<<32 + 977) << 5),
}, kernels: []kernel{
	{"double", "r, p *Point", (*program).doubleWeierstrass},
	{"add", "r, p, q *Point", func(p *program) { p.addWeierstrass(false) }},
	{"addAffine", "r, p, q *Point", func(p *program) { p.addWeierstrass(true) }},
	{"multiplyByLambda", "p *Point", func(p *program) { p.store("p[0]", p.multiply(p.load("p[0]"), p.loadConstants(beta))) }},
	{"doublePacked", "r, p *Element", (*program).doublePackedWeierstrass},
	{"prepareAddends", "r *Addends, p *Element", func(p *program) { p.prepareWeierstrassAddends(p.load("p")) }},
	{"prepareLambdaAddends", "r *Addends, p *Element", func(p *program) {
		p.prepareWeierstrassAddends(p.sumFirstLanes(laneZ+1, product{p.load("p"), p.loadConstants(beta, "1")}))
	}},
	{"addPacked", "r, p, q *Element", (*program).addPackedWeierstrass},
}, narrowKernels: []kernel{
	{"addHalf", "r, p, q *Point", limitLanes(func(p *program) { p.addWeierstrass(false) })},
}}

func (p *program) doubleWeierstrass() {
	a := p.loadCoordinates("p", 3)
	x, y, z := a[0], a[1], a[2]
	yy, zz, xy, yz := p.multiply(y, y), p.multiply(z, z), p.multiply(x, y), p.multiply(y, z)
	scaled := p.scale(zz, tripleB)
	minus, plus, eightYY := p.subtract(yy, p.scale(zz, 3*tripleB)), p.add(yy, scaled), p.scale(yy, 8)
	p.store("r[0]", p.multiply(p.add(xy, xy), minus))
	p.store("r[2]", p.multiply(eightYY, yz))
	p.store("r[1]", p.sumProducts(product{minus, plus}, product{eightYY, scaled}))
}

// addWeierstrass takes the z of q as 1 if isAffine is set.
func (p *program) addWeierstrass(isAffine bool) {
	a, b := p.loadCoordinates("p", 2), p.loadCoordinates("q", 2)
	x1, y1, x2, y2 := a[0], a[1], b[0], b[1]
	// xy is x1 y2 + x2 y1, and likewise yz and xz.
	sumCrossProducts := func(u1, v1, u2, v2, uu, vv element) element {
		return p.subtract(p.multiply(p.add(u1, v1), p.add(u2, v2)), p.add(uu, vv))
	}
	xx, yy := p.multiply(x1, x2), p.multiply(y1, y2)
	xy, z1 := sumCrossProducts(x1, y1, x2, y2, xx, yy), p.load("p[2]")
	var zz, yz, xz element
	if isAffine {
		zz, yz, xz = z1, p.add(p.multiply(z1, y2), y1), p.add(p.multiply(z1, x2), x1)
	} else {
		z2 := p.load("q[2]")
		zz = p.multiply(z1, z2)
		yz, xz = sumCrossProducts(y1, z1, y2, z2, yy, zz), sumCrossProducts(x1, z1, x2, z2, xx, zz)
	}
	zz = p.scale(zz, tripleB)
	plus, minus := p.add(yy, zz), p.subtract(yy, zz)
	p.store("r[0]", p.sumProducts(product{xy, minus}, product{yz, p.scale(xz, -tripleB)}))
	p.store("r[2]", p.sumProducts(product{yz, plus}, product{xy, p.scale(xx, 3)}))
	p.store("r[1]", p.sumProducts(product{plus, minus}, product{p.scale(xz, tripleB), p.scale(xx, 3)}))
}

// The lanes of a packed point of either curve.
const (
	laneX = iota
	laneY
	laneZ
	laneT
)

func (p *program) doublePackedWeierstrass() {
	const yy, zz, xy, yz = 0, 1, 2, 3
	products := p.multiplyLanes(p.load("p"), [2]int64{laneY, laneY}, [2]int64{laneZ, laneZ}, [2]int64{laneX, laneY}, [2]int64{laneY, laneZ})
	const twiceXY, minus, plus, eightYY, scaled, sameYZ = 0, 1, 2, 3, 4, 5
	factors := p.combineLanes(products, sum{{2, xy}}, sum{{1, yy}, {-3 * tripleB, zz}}, sum{{1, yy}, {tripleB, zz}}, sum{{8, yy}}, sum{{tripleB, zz}}, sum{{1, yz}})
	products = p.multiplyLanes(factors, [2]int64{twiceXY, minus}, [2]int64{minus, plus}, [2]int64{eightYY, sameYZ}, [2]int64{eightYY, scaled})
	p.store("r", p.combineLanes(products, sum{{1, 0}}, sum{{1, 1}, {1, 3}}, sum{{1, 2}}))
}

// expandWeierstrass returns x, y, z, x+y, y+z and x+z of a packed point, or of its negation if sign is -1.
func (p *program) expandWeierstrass(a element, sign int64) element {
	return p.combineLanes(a, sum{{1, laneX}}, sum{{sign, laneY}}, sum{{1, laneZ}},
		sum{{1, laneX}, {sign, laneY}}, sum{{1, laneZ}, {sign, laneY}}, sum{{1, laneX}, {1, laneZ}})
}

func (p *program) prepareWeierstrassAddends(a element) {
	p.store("r[0]", p.expandWeierstrass(a, 1))
	p.store("r[1]", p.expandWeierstrass(a, -1))
}

func (p *program) addPackedWeierstrass() {
	// The last three are products of sums.
	const xx, yy, zz, xyxy, yzyz, xzxz = 0, 1, 2, 3, 4, 5
	products := p.multiply(p.expandWeierstrass(p.load("p"), 1), p.load("q"))
	const xy, yz, scaledXZ, tripleXX, plus, minus = 0, 1, 2, 3, 4, 5
	factors := p.combineLanes(products, sum{{1, xyxy}, {-1, xx}, {-1, yy}}, sum{{1, yzyz}, {-1, yy}, {-1, zz}},
		sum{{tripleB, xzxz}, {-tripleB, xx}, {-tripleB, zz}}, sum{{3, xx}}, sum{{1, yy}, {tripleB, zz}}, sum{{1, yy}, {-tripleB, zz}})
	products = p.multiplyLanes(factors, [2]int64{xy, minus}, [2]int64{plus, minus}, [2]int64{yz, plus},
		[2]int64{yz, scaledXZ}, [2]int64{scaledXZ, tripleXX}, [2]int64{xy, tripleXX})
	p.store("r", p.combineLanes(products, sum{{1, 0}, {-1, 3}}, sum{{1, 1}, {1, 4}}, sum{{1, 2}, {1, 5}}))
}
