package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
)

const (
	filesPerDir = 1000
	// maxListedDirs bounds the check of a corpus's listings, which would
	// otherwise outlast the benchmark when there are millions of files.
	maxListedDirs = 200
	// shardWriters bounds the memory that writing large files takes.
	shardWriters = 16
)

var errNoShards = errors.New("the corpus has no shards to stream")

// Corpus is the files that a workload reads: small ones of uneven size, a
// thousand to a directory, and large shards.
type Corpus struct {
	// Name, if set, keeps the corpus for later runs. If one with that name
	// exists, it is used as it is, and the other fields are overwritten.
	Name      string `json:"name,omitempty"`
	Files     int    `json:"files"`
	FileSize  int64  `json:"file_size"` // the mean
	Shards    int    `json:"shards"`
	ShardSize int64  `json:"shard_size"`
}

func defaultCorpus() Corpus {
	return Corpus{Files: 2000, FileSize: 150_000, Shards: 8, ShardSize: 32 << 20}
}

func (c *Corpus) check() error {
	return cmp.Or(
		require(validName.MatchString(c.Name), "--corpus must be up to 40 lower-case letters, digits and inner dashes"),
		require(c.Files > 0 && c.FileSize >= 0, "the corpus needs at least one small file"),
		require(c.Shards == 0 || c.Shards > 0 && c.ShardSize > 0, "shards must not be empty"),
	)
}

// A corpus is a Corpus that is on the store. Its exported fields are its
// manifest, which is written last.
type corpus struct {
	*Corpus
	Seed string `json:"seed"`
	generator
	dir string
}

// prepare finds the corpus, or writes it.
func (r *run) prepare(ctx context.Context, spec *Corpus, workers int) (*corpus, error) {
	c := &corpus{Corpus: spec, Seed: rand.Text(), dir: r.root + "/corpus"}
	if spec.Name != "" {
		c.dir = r.options.dir("corpus-" + spec.Name)
	}
	s, manifest := r.fleet.clients[0], c.dir+"/corpus.json"
	var found bool
	var err error
	if r.team.leads() {
		if found, err = readNote(ctx, s, manifest, c); err == nil && !found {
			err = cmp.Or(s.mkdir(ctx, c.dir), s.mkdir(ctx, c.dir+"/shards"))
		}
	}
	if err != nil {
		return nil, err
	}
	err = r.team.broadcast(ctx, &struct {
		Found  *bool
		Corpus *corpus
	}{&found, c})
	if err = cmp.Or(err, c.check()); err != nil {
		return nil, err
	}
	c.generator = newGenerator(c.Seed)
	if found {
		r.logf("using %s: %d small files and %d shards", c.dir, c.Files, c.Shards)
		return c, nil
	}
	if err := c.write(ctx, r, workers); err != nil || !r.team.leads() || spec.Name == "" {
		return c, err
	}
	r.logf("keeping %s; 'shoal bench clean %[1]s' removes it", c.dir)
	return c, writeNote(ctx, s, manifest, c)
}

func (c *corpus) write(ctx context.Context, r *run, workers int) error {
	_, err := r.each(ctx, job{name: "make directories", workers: workers, ops: c.dirs(), unlisted: true}, func(w *worker, i int) error {
		return w.bulk(0, func() error { return w.store().mkdir(w.ctx, c.subdir(i)) })
	})
	if err != nil {
		return err
	}
	_, err = r.each(ctx, job{name: "write small files", workers: workers, ops: c.Files}, func(w *worker, i int) error {
		return w.put(c.small(i))
	})
	if err != nil || c.Shards == 0 {
		return err
	}
	_, err = r.each(ctx, job{name: "write shards", workers: shardWriters * r.team.size, ops: c.Shards}, func(w *worker, i int) error {
		return w.put(c.shard(i))
	})
	return err
}

// verifyListings lists the directories of small files.
func (c *corpus) verifyListings(ctx context.Context, r *run) error {
	j := job{name: "list the corpus", workers: cleaners, ops: min(c.dirs(), maxListedDirs)}
	_, err := r.each(ctx, j, func(w *worker, dir int) error {
		want := make(checklist)
		for i := dir; i < c.Files; i += c.dirs() {
			f := c.small(i)
			_, name := splitPath(f.path)
			want[name] = f.size
		}
		return w.verifyListing(w.twin(), c.subdir(dir), want)
	})
	return err
}

func (c *corpus) dirs() int { return (c.Files + filesPerDir - 1) / filesPerDir }

func (c *corpus) subdir(i int) string { return fmt.Sprintf("%s/%05d", c.dir, i) }

func (c *corpus) small(i int) file {
	return c.file(fmt.Sprintf("%s/%05d/sample-%08d", c.dir, i%c.dirs(), i), uneven(c.FileSize, i))
}

// sample returns the i'th file read, in epochs that are each shuffled anew.
func (c *corpus) sample(i int) file {
	return c.small(shuffled(i%c.Files, c.Files, uint64(i/c.Files)))
}

func (c *corpus) shard(i int) file {
	return c.file(fmt.Sprintf("%s/shards/shard-%05d", c.dir, i), c.ShardSize)
}

// segments returns how many segments of the given length make up a shard.
func (c *corpus) segments(length int64) int { return span{0, c.ShardSize}.pieces(length) }

// segment returns the i'th read when the first n shards are streamed side by side, for ever.
func (c *corpus) segment(i, n int, length int64) (file, span) {
	return c.shard(i % n), span{0, c.ShardSize}.piece(i/n%c.segments(length), length)
}
