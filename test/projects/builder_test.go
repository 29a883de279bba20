package projects

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"shoal/internal/fs"
	"shoal/internal/fs/schema"
	"shoal/internal/parallel"
)

// Each name is wanted twice by one Builder, and once by another front-end's. A user has every tenth.
func TestBatchesOfFilesGiveEachNameToOne(t *testing.T) {
	play(t, func(l *lab) {
		const names, tries = 150, 3
		l.Must(l.b.mkdir("/d", 0o755))
		nameOf := func(i int) string { return fmt.Sprintf("%0*d", 1+i%names, i%names) }
		for i := 0; i < names; i += 10 {
			l.Must(l.b.write("/d/"+nameOf(i), "a user's"))
		}
		dir := l.attr("/d").Ino
		var builders [tries]*fs.Builder
		for i, u := range []user{l.a, l.b} {
			b, err := u.NewBuilder(l.Context())
			l.Must(err)
			defer b.Close()
			builders[i] = b
		}
		builders[2] = builders[0]
		all := make([]int, names*tries)
		for i := range all {
			all[i] = i
		}
		made, err := parallel.Map(all, len(all), func(i int) (string, error) {
			content := noise(uint64(i), 1+i*i%9000)
			d := &fs.Description{Kind: fs.Regular, Mode: 0o644, Size: int64(len(content))}
			_, err := builders[i/names].Make(schema.NameIn{Dir: dir, Name: nameOf(i)}, d, strings.NewReader(content))
			if errors.Is(err, fs.ErrExists) {
				return "", nil
			}
			return content, err
		})
		l.Must(err)
		for i := range names {
			want := made[i] + made[i+names] + made[i+2*names]
			if i%10 == 0 {
				want += "a user's"
			}
			if got, err := l.b.get("/d/" + nameOf(i)); got != want || err != nil {
				l.Errorf("%s has %d bytes, but %d were acked: %v", nameOf(i), len(got), len(want), err)
			}
		}
	})
}
