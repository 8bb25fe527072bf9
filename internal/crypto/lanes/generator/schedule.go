package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// This file orders the code for AVX2, and assigns its scratch memory.

// emitLoad returns a value that is read again at each use, because the compiler would spill it instead.
func (p *program) emitLoad(bound float64, expression string) *value {
	v := p.emit(bound, "%s", &value{name: expression, isUsed: true})
	v.name, v.isUsed = expression, true
	return v
}

// emitCall records a statement on memory, which is never merged with an equal one.
func (p *program) emitCall(pattern string, arguments ...any) {
	p.values = append(p.values, &value{expression: fmt.Sprintf(pattern, arguments...), isStatement: true})
}

// computeValues is a statement that only computes values, which fixes their position in the code.
func (p *program) computeValues(values ...*value) {
	p.values = append(p.values, &value{operands: values, isStatement: true})
}

// formatStatements computes each value just before the first statement that needs it, so that few are live at once.
func (p *program) formatStatements() string {
	var body strings.Builder
	var visit func(v *value)
	visit = func(v *value) {
		if !v.isUsed {
			v.isUsed = true
			for _, operand := range v.operands {
				visit(operand)
			}
			if v.expression != "" {
				body.WriteString(v.format())
			}
		}
	}
	for _, v := range p.values {
		if v.isStatement {
			visit(v)
		}
	}
	return body.String()
}

var slotPattern = regexp.MustCompile(`slot\d+_`)

// assignSlots maps the slots to the elements of the scratch memory. An element is free after the last line that names its slot.
func assignSlots(body string) string {
	lines, lastLines := strings.SplitAfter(body, "\n"), map[string]int{}
	for number, line := range lines {
		for _, slot := range slotPattern.FindAllString(line, -1) {
			lastLines[slot] = number
		}
	}
	var owners []string
	for number, line := range lines {
		lines[number] = slotPattern.ReplaceAllStringFunc(line, func(slot string) string {
			if !slices.Contains(owners, slot) {
				if free := slices.IndexFunc(owners, func(owner string) bool { return lastLines[owner] < number }); free >= 0 {
					owners[free] = slot
				} else {
					owners = append(owners, slot)
				}
			}
			return fmt.Sprintf("scratch.slots[%d]", slices.Index(owners, slot))
		})
	}
	return strings.Join(lines, "")
}
