package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

const laneCount = 8

// unbounded is the bound of a float, and of an integer that is only known modulo 2^64. No checked operation accepts it.
var unbounded = math.Inf(1)

// roundUp covers the rounding errors of the arithmetic on bounds.
const roundUp = 1 + 1e-12

// value is one vector.
type value struct {
	name, expression string
	operands         []*value
	// bound is at least the magnitude of each lane.
	bound               float64
	isStatement, isUsed bool
}

func (v *value) format() string {
	if v.isStatement {
		return v.expression + "\n"
	}
	return v.name + " := " + v.expression + "\n"
}

// constantTables holds the rows of a file's constants, by the type of their lanes.
type constantTables struct{ integers, floats, narrowIntegers, words []string }

// program records one kernel, and computes each distinct expression once.
type program struct {
	layout
	representation
	tables       *constantTables
	values       []*value
	byExpression map[string]*value
	hasStored    bool
	// Only the first usedLaneCount lanes of a product have a meaning.
	usedLaneCount int
}

func newProgram(l layout, tables *constantTables) *program {
	p := &program{layout: l, tables: tables, byExpression: map[string]*value{}, usedLaneCount: laneCount}
	if p.representation = (wideLimbs{p}); l.limbCount == narrowLimbCount {
		p.representation = &narrowLimbs{program: p, addresses: map[narrowKey]string{}}
	}
	return p
}

// emit records pattern, which has one %s for each operand.
func (p *program) emit(bound float64, pattern string, operands ...*value) *value {
	var names []any
	for _, operand := range operands {
		names = append(names, operand.name)
	}
	expression := fmt.Sprintf(pattern, names...)
	v := p.byExpression[expression]
	if v == nil {
		v = &value{name: fmt.Sprint("v", len(p.values)), expression: expression, operands: operands, bound: bound * roundUp}
		p.values, p.byExpression[expression] = append(p.values, v), v
	}
	return v
}

// emitStatement is emit for a store or a call.
func (p *program) emitStatement(pattern string, operands ...*value) {
	p.emit(0, pattern, operands...).isStatement = true
}

// emitExact is emit for an integer that must not wrap around.
func (p *program) emitExact(bound float64, pattern string, operands ...*value) *value {
	v := p.emit(bound, pattern, operands...)
	if !(v.bound < p.laneLimit) {
		panic(fmt.Sprintf("%s can reach %g, and overflow", v.expression, v.bound))
	}
	return v
}

// addModulo returns sum + term with wraparound. A nil sum is 0.
func (p *program) addModulo(sum, term *value) *value {
	if sum == nil {
		return term
	}
	return p.emit(unbounded, "%s.Add(%s)", sum, term)
}

func findRow(rows *[]string, row string) int {
	if !slices.Contains(*rows, row) {
		*rows = append(*rows, row)
	}
	return slices.Index(*rows, row)
}

// loadIntegers returns a constant. The last of lanes fills the remaining ones.
func (p *program) loadIntegers(lanes ...int64) *value {
	var vector [laneCount]int64
	var bound float64
	for lane := range laneCount {
		x := lanes[min(lane, len(lanes)-1)]
		vector[p.getPosition(int64(lane))], bound = x, max(bound, math.Abs(float64(x)))
	}
	return p.loadLanes(vector, bound)
}

func formatLanes[Lane any](lanes []Lane) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(lanes), "[]"), " ", ", ")
}

// declareTables gives body a local copy of each table's pointer, which stays in a register across the stores.
func declareTables(body, curveName string) string {
	for _, table := range []string{"narrowIntegers", "words", "floats", "integers"} {
		if strings.Contains(body, table) {
			body = fmt.Sprintf("%s := %[1]s%s\n", table, curveName) + body
		}
	}
	return body
}

// formatDeclarations pads each table to 512 bytes or more, from which the heap aligns it to a vector.
func (t *constantTables) formatDeclarations(curveName string) string {
	formatTable := func(name, rowType string, minRowCount int, rows []string) string {
		if len(rows) == 0 {
			return ""
		}
		return fmt.Sprintf("\nvar %s%s = copyToHeap([%d]%s{\n{%s},\n})\n", name, curveName, max(len(rows), minRowCount), rowType, strings.Join(rows, "},\n{"))
	}
	return formatTable("integers", "[Count]int64", 8, t.integers) + formatTable("floats", "[Count]float64", 8, t.floats) +
		formatTable("narrowIntegers", "[Count]int32", 16, t.narrowIntegers) + formatTable("words", "[Count / 2]uint64", 16, t.words)
}
