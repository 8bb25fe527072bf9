package main

import "fmt"

// The formulas are those of Hisil, Wong, Carter and Dawson (ePrint 2008/522), which are complete on this curve. The letters are theirs.

// twiceD is 2d, for -x^2 + y^2 = 1 + d x^2 y^2.
const twiceD = "2406d9dc56dffce7198e80f2eef3d13000e0149a8283b156ebd69b9426b2f159"

var ed25519 = curve{name: "Ed25519", layouts: []layout{
	{limbCount: wideLimbCount, limbWidth: 51, laneLimit: 0x1p63, maxStoredLimb: 33 << 51 / 32, fold: 19, foldsFactors: true, maxColumn: 0x1p111},
	newNarrowLayout(19 << 6),
}, kernels: []kernel{
	{"double", "r, p *Point", (*program).doubleEdwards},
	{"add", "r, p, q *Point", func(p *program) { p.addEdwards(false) }},
	{"addAffine", "r, p, q *Point", func(p *program) { p.addEdwards(true) }},
	{"doublePacked", "r, p *Element", (*program).doublePackedEdwards},
	{"prepareAddends", "r *Addends, p *Element", (*program).prepareEdwardsAddends},
	{"addPacked", "r, p, q *Element", (*program).addPackedEdwards},
}, narrowKernels: []kernel{
	{"addHalf", "r, p, q *Point", limitLanes(func(p *program) { p.addEdwards(false) })},
}}

// addEdwards takes q as x, y and 2dxy if isAffine is set.
func (p *program) addEdwards(isAffine bool) {
	first, second := p.loadCoordinates("p", 2), p.loadCoordinates("q", 2)
	x1, y1, x2, y2 := first[0], first[1], second[0], second[1]
	a, b := p.multiply(p.subtract(y1, x1), p.subtract(y2, x2)), p.multiply(p.add(y1, x1), p.add(y2, x2))
	var c, d element
	if isAffine {
		c, d = p.multiply(p.load("p[3]"), p.load("q[2]")), p.load("p[2]")
	} else {
		c, d = p.multiply(p.multiply(p.load("p[3]"), p.load("q[3]")), p.loadConstants(twiceD)), p.multiply(p.load("p[2]"), p.load("q[2]"))
	}
	d = p.add(d, d)
	p.storeEdwards(p.subtract(b, a), p.subtract(d, c), p.add(d, c), p.add(b, a))
}

func (p *program) doubleEdwards() {
	point := p.loadCoordinates("p", 3)
	square := func(x element) element { return p.multiply(x, x) }
	a, b, zz := square(point[0]), square(point[1]), square(point[2])
	g, h := p.subtract(b, a), p.scale(p.add(a, b), -1)
	p.storeEdwards(p.add(square(p.add(point[0], point[1])), h), p.subtract(g, p.add(zz, zz)), g, h)
}

func (p *program) storeEdwards(e, f, g, h element) {
	for i, factors := range []product{{e, f}, {g, h}, {f, g}, {e, h}} {
		p.store(fmt.Sprintf("r[%d]", i), p.sumProducts(factors))
	}
}

// storePackedEdwards ends a formula whose lanes hold E, F, G and H.
func (p *program) storePackedEdwards(factors element) {
	const e, f, g, h = 0, 1, 2, 3
	p.store("r", p.multiplyLanes(factors, [2]int64{e, f}, [2]int64{g, h}, [2]int64{f, g}, [2]int64{e, h}))
}

func (p *program) doublePackedEdwards() {
	const xx, yy, zz, xy = 0, 1, 2, 3
	products := p.multiplyLanes(p.load("p"), [2]int64{laneX, laneX}, [2]int64{laneY, laneY}, [2]int64{laneZ, laneZ}, [2]int64{laneX, laneY})
	p.storePackedEdwards(p.combineLanes(products, sum{{2, xy}}, sum{{1, yy}, {-1, xx}, {-2, zz}}, sum{{1, yy}, {-1, xx}}, sum{{-1, yy}, {-1, xx}}))
}

// expandEdwards returns y-x, y+x, z and t of a packed point.
func (p *program) expandEdwards(a element) element {
	return p.combineLanes(a, sum{{1, laneY}, {-1, laneX}}, sum{{1, laneY}, {1, laneX}}, sum{{1, laneZ}}, sum{{1, laneT}})
}

func (p *program) prepareEdwardsAddends() {
	addend := p.sumFirstLanes(laneT+1, product{p.expandEdwards(p.load("p")), p.loadConstants("1", "1", "2", twiceD)})
	p.store("r[0]", addend)
	p.store("r[1]", p.combineLanes(addend, sum{{1, 1}}, sum{{1, 0}}, sum{{1, 2}}, sum{{-1, 3}}))
}

func (p *program) addPackedEdwards() {
	const a, b, d, c = 0, 1, 2, 3
	products := p.sumFirstLanes(laneT+1, product{p.expandEdwards(p.load("p")), p.load("q")})
	p.storePackedEdwards(p.combineLanes(products, sum{{1, b}, {-1, a}}, sum{{1, d}, {-1, c}}, sum{{1, d}, {1, c}}, sum{{1, b}, {1, a}}))
}
