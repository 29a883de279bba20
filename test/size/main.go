// Size fills a running cluster with more files than a benchmark has time to
// write, by calling the namespace directly, and says what each one cost, or
// what a page of a listing does.
//
//	go run ./test/size -cluster DIR/cluster.json -corpus big -files 20000000
//	go run ./test/size -cluster DIR/cluster.json -flat wide -files 5000000
//	go run ./test/size -cluster DIR/cluster.json -list wide -files 5000000
//
// A corpus is laid out as "shoal bench metadata --corpus" expects it.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/clusterfile"
	"shoal/internal/fabric/tcp"
	"shoal/internal/frontend"
	"shoal/internal/fs"
)

const (
	filesPerDir = 1000
	hintBytes   = 64 << 20
)

var (
	clusterFile = flag.String("cluster", "shoal-data/cluster.json", "the cluster's file")
	corpus      = flag.String("corpus", "", "make a corpus with this name, a thousand files to a directory")
	flat        = flag.String("flat", "", "make a bucket with this name, and all the files in it")
	list        = flag.String("list", "", "make nothing, but list some of this bucket")
	files       = flag.Int("files", 200_000, "files to make")
	fileSize    = flag.Int("file-size", 0, "bytes to write into each file of -flat")
	workers     = flag.Int("workers", 2000, "files in the making at once")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	c, err := clusterfile.Load(*clusterFile)
	if err != nil {
		return err
	}
	key, err := clusterfile.ReadKey(c.KeyFile)
	if err != nil {
		return err
	}
	options := cluster.Options{Name: "size", Seeds: c.Seeds, Tool: true}
	s, err := frontend.Open(ctx, tcp.New(tcp.Options{Key: key}), options, hintBytes)
	if err != nil {
		return err
	}
	defer s.Close()

	t := tool{s.FS, ctx}
	if *list != "" {
		return t.list()
	}
	before, _, err := s.DB.Cells().Usage(ctx)
	if err != nil {
		return err
	}
	if *corpus != "" {
		err = t.corpus()
	} else if *flat != "" {
		err = t.flat()
	}
	if err != nil {
		return err
	}
	after, _, err := s.DB.Cells().Usage(ctx)
	fmt.Printf("%d pages in use; %d bytes per file and copy\n", after, (after-before)*cell.Size/int64(*files))
	return err
}

type tool struct {
	*fs.FS
	ctx context.Context
}

// create leaves a request's id in the entry, as a create over NFS does.
func (t tool) create(dir fs.Ino, name string, kind fs.Kind) (fs.Ino, error) {
	attr, _, err := t.Create(t.ctx, fs.Caller{OpID: rand.Uint64()}, dir, name, fs.Spec{Kind: kind})
	return attr.Ino, err
}

func fileName(i int) string { return fmt.Sprintf("sample-%08d", i) }

func (t tool) flat() error {
	dir, err := t.create(fs.Root, *flat, fs.Directory)
	if err != nil {
		return err
	}
	data := make([]byte, *fileSize)
	return each(*files, func(i int) error {
		ino, err := t.create(dir, fileName(i), fs.Regular)
		if err == nil && len(data) > 0 {
			_, err = t.Write(t.ctx, fs.Caller{}, ino, 0, data)
		}
		return err
	})
}

func (t tool) corpus() error {
	bucket := "bench-corpus-" + *corpus
	root, err := t.create(fs.Root, bucket, fs.Directory)
	if err != nil {
		return err
	}
	dirs := make([]fs.Ino, *files/filesPerDir)
	err = each(len(dirs), func(i int) (err error) {
		dirs[i], err = t.create(root, fmt.Sprintf("%05d", i), fs.Directory)
		return err
	})
	if err != nil {
		return err
	}
	// Directory by directory, so that creates share their swaps.
	err = each(len(dirs)*filesPerDir, func(i int) error {
		dir := i / filesPerDir
		_, err := t.create(dirs[dir], fileName(i%filesPerDir*len(dirs)+dir), fs.Regular)
		return err
	})
	if err != nil {
		return err
	}
	manifest := fmt.Sprintf(`{"files": %d, "file_size": 0, "seed": "empty"}`, len(dirs)*filesPerDir)
	draft, err := t.Stage(t.ctx, strings.NewReader(manifest), int64(len(manifest)), func([]byte) {})
	if err == nil {
		_, err = t.Put(t.ctx, fs.Caller{}, bucket, "corpus.json", draft, fs.Label{}, nil)
	}
	return err
}

// each calls do with every number below n, roughly in order.
func each(n int, do func(int) error) error {
	const reportEvery = 500_000
	var next atomic.Int64
	start := time.Now()
	group, ctx := errgroup.WithContext(context.Background())
	for range *workers {
		group.Go(func() (err error) {
			for i := next.Add(1); i <= int64(n) && err == nil && ctx.Err() == nil; i = next.Add(1) {
				if err = do(int(i - 1)); i%reportEvery == 0 {
					log.Printf("%d files, %.0f a second", i, float64(i)/time.Since(start).Seconds())
				}
			}
			return err
		})
	}
	return group.Wait()
}
