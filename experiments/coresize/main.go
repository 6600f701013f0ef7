// Command coresize counts the lines, packages and named durations of a checkout's core:
// the packages that find, fetch, place, store and repair items. Tests are left out.
//
//	go run ./coresize [-v] CHECKOUT
package main

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"log"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
)

// core names packages by their last element, so that it fits any layout. The
// second line is what has been split from those of the first, or added beside them.
var core = strings.Fields(`
	fetch repair transport routing bridge admit serve holdings placement audit store peer light query
	fetch/plan planner hint way pointer budget reach membership`)

var verbose = flag.Bool("v", false, "list every duration")

// A pkg is what go list says of a package.
type pkg struct {
	ImportPath, Dir, Export string
	GoFiles                 []string
}

func (p pkg) inCore() bool {
	return strings.HasPrefix(p.ImportPath, "github.com/larchain/tracewell/internal/") &&
		slices.ContainsFunc(core, func(name string) bool { return strings.HasSuffix(p.ImportPath, "/"+name) })
}

// A size is the count of a package, or of several.
type size struct {
	lines int
	// named counts constants that are durations, and free those of them that follow from no other.
	named, free int
	// unnamed counts the uses of time's units outside such constants.
	unnamed int
}

func main() {
	flag.Parse()
	pkgs, err := list(flag.Arg(0))
	if err != nil {
		log.Fatal(err)
	}
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	row := func(name string, s size) {
		fmt.Fprintf(out, "%s\t%d\t%d\t%d\t%d\t\n", name, s.lines, s.named, s.free, s.unnamed)
	}
	fmt.Fprintln(out, "package\tlines\tnamed durations\tnot derived\tunnamed\t")
	sum, count := size{}, 0
	for _, p := range pkgs {
		if !p.inCore() {
			continue
		}
		s, err := measure(p, pkgs)
		if err != nil {
			log.Fatal(err)
		}
		row(path.Base(p.ImportPath), s)
		sum, count = size{sum.lines + s.lines, sum.named + s.named, sum.free + s.free, sum.unnamed + s.unnamed}, count+1
	}
	row(fmt.Sprint(count, " packages"), sum)
	if err := out.Flush(); err != nil {
		log.Fatal(err)
	}
}

// list compiles the packages of a checkout's program, and returns them.
func list(checkout string) (pkgs []pkg, err error) {
	cmd := exec.Command("go", "list", "-json=ImportPath,Dir,Export,GoFiles", "-export", "-deps", "./cmd/tracewell")
	cmd.Dir, cmd.Stderr = checkout, os.Stderr
	listed, err := cmd.Output()
	for stream := json.NewDecoder(bytes.NewReader(listed)); err == nil && stream.More(); {
		var p pkg
		err = stream.Decode(&p)
		pkgs = append(pkgs, p)
	}
	return pkgs, err
}

func measure(p pkg, all []pkg) (s size, err error) {
	positions := token.NewFileSet()
	var files []*ast.File
	for _, name := range p.GoFiles {
		file, err := parser.ParseFile(positions, filepath.Join(p.Dir, name), nil, 0)
		if err != nil {
			return s, err
		}
		files, s.lines = append(files, file), s.lines+positions.File(file.Pos()).LineCount()
	}
	config := types.Config{Importer: importer.ForCompiler(positions, "gc", func(path string) (io.ReadCloser, error) {
		return os.Open(all[slices.IndexFunc(all, func(p pkg) bool { return p.ImportPath == path })].Export)
	})}
	info := &types.Info{Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{}}
	if _, err := config.Check(p.ImportPath, positions, files, info); err != nil {
		return s, err
	}
	// units counts the uses of time.Second and its like under a node.
	units := func(root ast.Node) (n int) {
		for node := range ast.Preorder(root) {
			if name, ok := node.(*ast.Ident); ok && isDuration(info.Uses[name]) && info.Uses[name].Pkg().Path() == "time" {
				n++
			}
		}
		return n
	}
	for _, file := range files {
		s.unnamed += units(file)
		for node := range ast.Preorder(file) {
			spec, ok := node.(*ast.ValueSpec)
			for i := 0; ok && i < len(spec.Values); i++ {
				if c := info.Defs[spec.Names[i]]; isDuration(c) {
					n := units(spec.Values[i])
					s.named, s.free, s.unnamed = s.named+1, s.free+min(n, 1), s.unnamed-n
					if *verbose {
						fmt.Printf("%s.%s = %s\n", c.Pkg().Name(), c.Name(), types.ExprString(spec.Values[i]))
					}
				}
			}
		}
	}
	return s, nil
}

func isDuration(o types.Object) bool {
	c, ok := o.(*types.Const)
	return ok && c.Type().String() == "time.Duration"
}
