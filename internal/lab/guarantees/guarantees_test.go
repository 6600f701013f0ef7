// Package guarantees_test holds the docs to the code: each promise in docs/guarantees.md has tests that exist, and links lead somewhere.
package guarantees_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// promiseRow matches a row of two cells, as the tables of promises have, and captures the first.
var promiseRow = regexp.MustCompile(`(?m)^\| ([^|]+) \|[^|]+\|$`)

func TestEveryGuaranteeHasItsTests(t *testing.T) {
	listed := map[string]int{} // how many tests each promise has
	var promise string
	for line := range strings.Lines(read(t, "tests.txt")) {
		switch fields := strings.Fields(line); {
		case len(fields) == 0 || line[0] == '#':
		case line[0] != '\t':
			promise = strings.TrimSpace(line)
		default:
			source := testSource(t, fields[0])
			for _, name := range fields[1:] {
				if listed[promise]++; !strings.Contains(source, "\nfunc "+name+"(") {
					t.Errorf("%q: %s has no %s", promise, fields[0], name)
				}
			}
		}
	}

	for _, table := range strings.Split(read(t, repository+"/docs/guarantees.md"), "| promise | what it means |\n| --- | --- |\n")[1:] {
		table, _, _ = strings.Cut(table, "\n\n")
		for _, row := range promiseRow.FindAllStringSubmatch(table, -1) {
			if listed[row[1]] == 0 {
				t.Errorf("%q has no test in tests.txt", row[1])
			}
			delete(listed, row[1])
		}
	}
	for promise := range listed {
		t.Errorf("%q is no row of guarantees.md", promise)
	}
}

// testSource returns the text of all the tests in a folder of the repository.
func testSource(t *testing.T, folder string) string {
	t.Helper()
	tests, err := filepath.Glob(filepath.Join(repository, folder, "*_test.go"))
	if err != nil {
		t.Fatal(err)
	}
	var source strings.Builder
	for _, file := range tests {
		source.WriteString(read(t, file))
	}
	return source.String()
}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// go test passes if a name matches nothing.
func TestTheQuickTestsNameOnlyTestsOfPromises(t *testing.T) {
	listed := strings.Fields(read(t, "tests.txt"))
	names := regexp.MustCompile(`Test[A-Z]\w+`).FindAllString(read(t, repository+"/scripts/test"), -1)
	if len(names) == 0 {
		t.Error("scripts/test names no test")
	}
	for _, name := range names {
		if !slices.Contains(listed, name) {
			t.Errorf("scripts/test runs %s, which is not in tests.txt", name)
		}
	}
}
