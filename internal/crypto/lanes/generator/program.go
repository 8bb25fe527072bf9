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
	bound           float64
	isStore, isUsed bool
}

// constantTables holds the rows of a file's constants, by the type of their lanes.
type constantTables struct{ integers, floats []string }

// program records one kernel, and computes each distinct expression once.
type program struct {
	layout
	tables       *constantTables
	values       []*value
	byExpression map[string]*value
	hasStored    bool
}

func newProgram(l layout, tables *constantTables) *program {
	return &program{layout: l, tables: tables, byExpression: map[string]*value{}}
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

// emitExact is emit for an integer that must not wrap around.
func (p *program) emitExact(bound float64, pattern string, operands ...*value) *value {
	v := p.emit(bound, pattern, operands...)
	if !(v.bound < 0x1p63) {
		panic(fmt.Sprintf("%s can reach %g, and overflow", v.expression, v.bound))
	}
	return v
}

func findRow(rows *[]string, row string) int {
	if !slices.Contains(*rows, row) {
		*rows = append(*rows, row)
	}
	return slices.Index(*rows, row)
}

// loadIntegers returns a constant. The last of lanes fills the remaining ones.
func (p *program) loadIntegers(lanes ...int64) *value {
	var texts []string
	var bound float64
	for lane := range laneCount {
		x := lanes[min(lane, len(lanes)-1)]
		texts, bound = append(texts, fmt.Sprint(x)), max(bound, math.Abs(float64(x)))
	}
	return p.emit(bound, fmt.Sprintf("archsimd.LoadInt64x8Array(&integers[%d])", findRow(&p.tables.integers, strings.Join(texts, ", "))))
}

func (p *program) loadFloat(x float64) *value {
	row := strings.Join(slices.Repeat([]string{fmt.Sprintf("%x", x)}, laneCount), ", ")
	return p.emit(unbounded, fmt.Sprintf("archsimd.LoadFloat64x8Array(&floats[%d])", findRow(&p.tables.floats, row)))
}

// formatBody omits the values that no store needs.
func (p *program) formatBody(curveName string) string {
	for _, v := range slices.Backward(p.values) {
		if v.isUsed = v.isUsed || v.isStore; v.isUsed {
			for _, operand := range v.operands {
				operand.isUsed = true
			}
		}
	}
	var body strings.Builder
	for _, v := range p.values {
		if v.isStore {
			fmt.Fprintln(&body, v.expression)
		} else if v.isUsed {
			fmt.Fprintln(&body, v.name, ":=", v.expression)
		}
	}
	// A local copy of a table's pointer stays in a register across the stores.
	var declarations string
	for _, table := range []string{"integers", "floats"} {
		if strings.Contains(body.String(), table) {
			declarations += fmt.Sprintf("%s := %[1]s%s\n", table, curveName)
		}
	}
	return declarations + body.String()
}

// formatDeclarations pads each table to 512 bytes or more, from which the heap aligns it to a vector.
func (t *constantTables) formatDeclarations(curveName string) string {
	formatTable := func(name, laneType string, rows []string) string {
		return fmt.Sprintf("\nvar %s%s = copyToHeap([%d][Count]%s{\n{%s},\n})\n", name, curveName, max(len(rows), 8), laneType, strings.Join(rows, "},\n{"))
	}
	return formatTable("integers", "int64", t.integers) + formatTable("floats", "float64", t.floats)
}
