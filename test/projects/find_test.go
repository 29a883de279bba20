package projects

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"shoal/internal/find"
	"shoal/internal/fs"
	"shoal/internal/parallel"
	"shoal/internal/project"
)

// smallRounds make a directory of a hundred names take many shares and rounds.
var smallRounds = find.Limits{Page: 2, Round: 7}

func (l *lab) search(path string, q find.Query) (found []string) {
	l.Helper()
	top, err := l.b.locate(path)
	l.Must(err)
	q.Limits = smallRounds
	l.Must(find.Search(l.Context(), l.b.FS, path, top, q, func(f *find.File) error {
		found = append(found, f.Path())
		return nil
	}))
	slices.Sort(found)
	return found
}

func TestASearchFindsEachPathOnce(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", "d/ d/e/ d/e/large.pt=12345 old=1 wide/")))
		l.Must(errors.Join(l.b.link("/p/d/e/large.pt", "/p/d/link"), l.b.change("/p/old", fs.Change{UID: new(uint32(7)), Mtime: new(fs.Time(9))})))
		wide := []string{"/p/wide"}
		for i := range 100 {
			wide = append(wide, fmt.Sprint("/p/wide/", i))
		}
		slices.Sort(wide)
		l.Must(parallel.Each(wide[1:], 32, func(name string) error { return l.a.write(name, "12") }))
		_, err := l.b.CreateSnapshot(l.Context(), l.attr("/p").Ino, "v1")
		l.Must(errors.Join(err, l.b.write("/p/d/new.pt", "")))
		weights, err := find.NewGlob("*.pt")
		l.Must(err)
		for _, c := range []struct {
			path  string
			query find.Query
			want  string
		}{
			{"/p/wide", find.Query{}, strings.Join(wide, " ")},
			{"/p/wide", find.Query{WantsAttrs: true}, strings.Join(wide, " ")},
			{"/", find.Query{Kind: fs.Directory}, "/ /p /p/d /p/d/e /p/wide"},
			{"/p", find.Query{Name: weights}, "/p/d/e/large.pt /p/d/new.pt"},
			{"/p/.snapshot/v1/d", find.Query{Name: weights, WantsAttrs: true}, "/p/.snapshot/v1/d/e/large.pt"},
			{"/p", find.Query{Kind: fs.Regular, LargerThan: new(int64(2))}, "/p/d/e/large.pt /p/d/link"},
			{"/p", find.Query{UID: new(uint32(7))}, "/p/old"},
			{"/p/old", find.Query{ModifiedBefore: fs.Time(10).Std()}, "/p/old"},
			{"/p", find.Query{ModifiedBefore: fs.Time(9).Std()}, ""},
		} {
			if got := strings.Join(l.search(c.path, c.query), " "); got != c.want {
				l.Errorf("%+v finds %s", c, got)
			}
		}
		top, err := l.b.locate("/p")
		l.Must(err)
		for by, want := range map[find.Grouping]string{
			find.ByDirectory: "[{/p/wide 200 100} {/p/d 5 2} {/p 1 1}]",
			find.ByOwner:     "[{0 205 102} {7 1 1}]",
			find.ByFile:      " 5 1} {/p/wide/0 2 1} {/p/wide/1 2 1}]",
		} {
			shares, total, err := find.Top(l.Context(), l.b.FS, "/p", top, by, 3, smallRounds)
			if err != nil || !strings.HasSuffix(fmt.Sprint(shares), want) || total != (find.Share{Name: "/p", Bytes: 206, Files: 103}) {
				l.Errorf("by %s, the top is %v of %v: %v", by, shares, total, err)
			}
		}
		if shares, _, err := find.Top(l.Context(), l.b.FS, "/p", top, find.ByFile, math.MaxInt, smallRounds); err != nil || len(shares) != 103 {
			l.Errorf("with no bound, the top has %d files: %v", len(shares), err)
		}
	})
}
