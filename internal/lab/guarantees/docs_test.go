package guarantees_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const repository = "../../.."

var (
	link    = regexp.MustCompile(`\]\(([^)#:]*)(?:#([^)]+))?\)`)
	heading = regexp.MustCompile(`(?m)^#+ (.+)$`)
	// notInAnchor matches what GitHub leaves out of a heading's anchor.
	notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)
	// function matches a name such as `store.Store.Put`, and captures its package, its type if any, and the rest.
	function = regexp.MustCompile("`([a-z]+)\\.(?:(\\w+)\\.)?(\\w+)`")
)

// files returns the paths of the repository's files that end in a suffix.
func files(t *testing.T, suffix string) (paths []string) {
	t.Helper()
	err := filepath.WalkDir(repository, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && (entry.Name() == "node_modules" || entry.Name() == ".git" && entry.IsDir()) {
			return fs.SkipDir
		}
		if strings.HasSuffix(path, suffix) {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return paths
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	for _, page := range files(t, ".md") {
		for _, m := range link.FindAllStringSubmatch(read(t, page), -1) {
			target := page
			if m[1] != "" {
				target = filepath.Join(filepath.Dir(page), m[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", page, err)
			} else if m[2] != "" && !slices.Contains(anchors(read(t, target)), m[2]) {
				t.Errorf("%s: %s has no heading for #%s", page, target, m[2])
			}
		}
	}
}

func anchors(page string) (all []string) {
	for _, m := range heading.FindAllStringSubmatch(page, -1) {
		all = append(all, strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(m[1]), ""), " ", "-"))
	}
	return all
}

func TestTheArchitectureNamesCodeThatExists(t *testing.T) {
	sources := map[string]string{} // by the name of the package
	for _, path := range files(t, ".go") {
		sources[filepath.Base(filepath.Dir(path))] += read(t, path)
	}
	for _, m := range function.FindAllStringSubmatch(read(t, repository+"/docs/architecture.md"), -1) {
		declaration := `\n(func|type) ` + m[3] + `\b`
		if m[2] != "" {
			declaration = `\nfunc \(\w+ \*?` + m[2] + `\) ` + m[3] + `\(`
		}
		if !regexp.MustCompile(declaration).MatchString(sources[m[1]]) {
			t.Errorf("there is no %s", m[0])
		}
	}
}

func TestEachScriptIsRun(t *testing.T) {
	const folder = "test/system/cases/"
	lists := read(t, repository+"/"+folder+"open.txt") + read(t, repository+"/"+folder+"fixed.txt")
	scripts, err := fs.Glob(os.DirFS(repository), folder+"*/*.py")
	if err != nil || len(scripts) == 0 {
		t.Fatalf("no scripts: %v", err)
	}
	for _, script := range scripts {
		switch {
		case strings.HasSuffix(script, "/lib.py"), strings.Contains(script, "/libs/"):
		case !strings.Contains(lists, script):
			t.Errorf("neither open.txt nor fixed.txt has %s", script)
		case !strings.HasPrefix(read(t, repository+"/"+script), "#!"):
			t.Errorf("%s does not name its interpreter", script)
		}
	}
}

func TestEachKnownIssueHasATestThatIsExpectedToFail(t *testing.T) {
	names := func(pattern, text string) (all []string) {
		for _, m := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
			all = append(all, m[1])
		}
		slices.Sort(all)
		return slices.Compact(all)
	}
	cases := read(t, repository+"/test/system/cases/open.txt")
	issues, tested := names("(?m)^\\| `([a-z-]+)` \\|", read(t, repository+"/docs/known-issues.md")), names(`(?m)^([a-z-]+)\t`, cases)
	if !slices.Equal(issues, tested) {
		t.Errorf("known-issues.md has %v, and open.txt %v", issues, tested)
	}
	for _, script := range names(`(test/system/\S+\.py)`, cases) {
		if _, err := os.Stat(filepath.Join(repository, script)); err != nil {
			t.Error(err)
		}
	}
}
