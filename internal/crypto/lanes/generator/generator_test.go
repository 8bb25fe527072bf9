package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGeneratedFilesAreCurrent(t *testing.T) {
	for _, c := range curves {
		files, err := c.generateFiles()
		require.NoError(t, err)
		for name, expected := range files {
			actual, err := os.ReadFile(filepath.Join("..", name))
			require.NoError(t, err)
			require.True(t, string(expected) == string(actual), "%s is outdated; run go generate ./internal/crypto/lanes", name)
		}
	}
}

func TestUnsafeNarrowFormulasAreRefused(t *testing.T) {
	for name, record := range map[string]func(p *program, a element){
		"a factor of 2^12":     func(p *program, a element) { p.scale(a, 1<<12) },
		"a product of 2 limbs": func(p *program, a element) { p.multiplyLimbs(a[0], a[1]) },
		"uncarried factors": func(p *program, a element) {
			p.reduceProducts(laneCount, []product{{p.add(a, p.scale(a, 3)), p.add(a, p.scale(a, 3))}})
		},
		"a sum of 3 products":   func(p *program, a element) { p.sumProducts(product{a, a}, product{a, a}, product{a, a}) },
		"a copy of a parameter": func(p *program, a element) { p.storeLimbs("r", a) },
		"a fold that leaves a large limb": func(p *program, _ element) {
			formatHalfProducts(newNarrowLayout(1<<45), p.tables, "")
		},
	} {
		p := newProgram(secp256k1.layouts[1], &constantTables{})
		a := p.load("p")
		require.Panics(t, func() { record(p, a) }, name)
	}
}

func TestUnsafeFormulasAreRefused(t *testing.T) {
	for name, record := range map[string]func(p *program, a element){
		"a factor of 2^11":     func(p *program, a element) { p.scale(a, 1<<11) },
		"a product of 2 limbs": func(p *program, a element) { p.multiplyLimbs(a[0], a[1]) },
		"a sum with a residue": func(p *program, a element) {
			p.addLimbs(a[0], wideLimbs{p}.computeColumns([]product{{a, a}})[0].residue)
		},
		"uncarried factors": func(p *program, a element) {
			wideLimbs{p}.reduceColumns(wideLimbs{p}.computeColumns([]product{{p.scale(a, 512), a}}))
		},
		"a carry that leaves a large limb": func(p *program, a element) {
			p.fold = 1 << 45
			p.store("r", p.scale(a, 512))
		},
		"a load after a store": func(p *program, a element) { p.store("r", a); p.load("q") },
	} {
		p := newProgram(secp256k1.layouts[0], &constantTables{})
		a := p.load("p")
		require.Panics(t, func() { record(p, a) }, name)
	}
}
