package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/term"

	"shoal/internal/bench"
	"shoal/internal/clusterfile"
	"shoal/internal/nfsclient"
)

// benchFlags are those that all workloads share.
type benchFlags struct {
	bench.Options
	file   string
	asJSON bool
}

func newBenchCommand() *cobra.Command {
	b := &benchFlags{Options: bench.DefaultOptions()}
	cmd := group("bench", "Load a cluster as a training job would, and check every answer",
		b.train(), b.creates(), b.read(), b.single(), b.metadata(), b.overwrite(), b.replace(), b.clean(), newRelayCommand())

	f := cmd.PersistentFlags()
	f.StringVar(&b.file, "cluster", defaultClusterFile(), "the cluster's `file`; $"+clusterVariable+" sets the default")
	f.StringVar(&b.Protocol, "protocol", b.Protocol, "nfs, s3, or posix for system calls below --mounts")
	f.StringSliceVar(&b.Mounts, "mounts", nil, "with posix: `directories` of any file system that all show the same files")
	f.BoolVar(&b.asJSON, "json", false, "print JSON")
	f.BoolVar(&b.Timeline, "timeline", false, "add throughput and p99 for every 100 ms to the JSON")
	f.StringVar(&b.Dir, "dir", "", "an existing bucket or directory to work in (default a new bucket)")
	f.BoolVar(&b.Keep, "keep", false, "do not delete what the run wrote")

	f.StringSliceVar(&b.Frontends, "frontends", nil, "`names` of the front-ends to use (default all)")
	f.Float64Var(&b.Skew, "skew", 0, "spread clients unevenly: the k'th front-end's share is 1/k^skew")
	f.BoolVar(&b.Pinned, "pinned", false, "each client keeps its first address, as an NFS mount does with no balancer")
	f.BoolVar(&b.Balanced, "balanced", false, "play a balancer that checks /healthz, and sends a client that reconnects to any healthy front-end")
	f.IntVar(&b.Connections, "connections", 0, "clients to simulate, each with its own connection (default one for each worker)")
	f.IntVar(&b.Depth, "depth", b.Depth, "transfers in flight for each large file")
	f.Var((*byteSize)(&b.WriteSize), "write-size", "size of each NFS write to a large file")
	f.BoolVar(&b.AsMount, "as-mount", false, "choose front-ends, and create, rename and remove files, as 'shoal mount' does")
	f.BoolVar(&b.AsLinux, "as-linux", false, "make the calls that Linux's NFS client makes with lookupcache=none, and pass for it")
	f.Uint32Var(&b.UID, "uid", 0, "the user, and the group, that NFS clients act as")
	f.BoolVar(&b.Unstable, "unstable", false, "let NFS writes wait for COMMIT, as those of 'shoal mount' do")
	f.Var((*byteSize)(&b.PartSize), "part-size", "S3 objects larger than this move in parts")
	f.DurationVar(&b.Timeout, "timeout", b.Timeout, "move to another front-end after this much silence")
	f.DurationVar(&b.Patience, "patience", b.Patience, "give up on a request after this long; 0 never repeats one")
	f.DurationVar(&b.Deadline, "deadline", b.Deadline, "give up on the whole run after this long")

	f.IntVar(&b.Clients, "clients", b.Clients, "number of machines that share the run; counts and rates are totals")
	f.IntVar(&b.ClientIndex, "client-index", 0, "which of them this is; client 0 prints the result")
	f.StringVar(&b.RunID, "run-id", "", "a new name for the run, the same on all machines (default random)")
	f.DurationVar(&b.Wait, "wait", b.Wait, "give up on another machine after this long")
	return cmd
}

func (b *benchFlags) train() *cobra.Command {
	w := bench.DefaultTrain()
	cmd, f := b.command("train", "The main job: save, restore and delete checkpoints while reading a corpus", w)
	f.Var((*byteSize)(&w.Size), "size", "size of a checkpoint")
	f.IntVar(&w.Writers, "writers", w.Writers, "ranks that each save a shard")
	f.IntVar(&w.SmallFiles, "small-files", w.SmallFiles, "small files that each rank saves too")
	f.IntVar(&w.Rounds, "rounds", w.Rounds, "checkpoints to save")
	f.DurationVar(&w.RoundsFor, "rounds-for", 0, "begin no round later than this after the first, so that a slow run still reports before its --deadline")
	f.IntVar(&w.Retain, "retain", w.Retain, "checkpoints to keep; older ones are deleted")
	f.DurationVar(&w.Interval, "interval", w.Interval, "time of reading alone before each checkpoint")
	f.DurationVar(&w.Pause, "pause", 0, "time between saving and restoring, in which a script can drop caches")
	f.Float64Var(&w.Fill, "fill", 0, "first fill the cluster to this share of its capacity, such as 0.8")
	f.DurationVar(&w.Settle, "settle", 0, "this long after the last round, set the space in use against the live data")
	f.BoolVar(&w.Table, "table", false, "say where the time went, beside the limit that a bare relay finds; with --json, in words on standard error too")
	f.DurationVar(&w.RelayTime, "relay-time", w.RelayTime, "with --table: how long the bare relay writes, and then reads")
	f.IntVar(&w.Readers, "readers", w.Readers, "most corpus reads in flight; 0 for no read load")
	f.Float64Var(&w.SampleRate, "sample-rate", w.SampleRate, "samples read each second")
	f.Var(sizeOrZero(&w.StreamRate), "stream-rate", "bytes of shards streamed each second")
	corpusFlags(f, &w.Corpus)
	return cmd
}

func (b *benchFlags) creates() *cobra.Command {
	w := bench.DefaultCreates()
	cmd, f := b.command("creates", "Storm one new directory with files, and then many; list and delete them", w)
	f.IntVar(&w.Writers, "writers", w.Writers, "concurrent writers")
	f.StringSliceVar(&w.Kinds, "kinds", w.Kinds, "names by rank, increasing or random; or rename, for write-then-rename")
	f.StringSliceVar(&w.Spreads, "spreads", w.Spreads, "one directory; shared, for --dirs that all writers use; or many, for one each")
	f.IntVar(&w.Dirs, "dirs", w.Dirs, "directories of the spread \"shared\"")
	f.DurationVar(&w.Duration, "duration", w.Duration, "length of each storm")
	f.IntVar(&w.Files, "files", 0, "make this many files in each storm, however long it takes")
	f.Var(sizeOrZero(&w.FileSize), "file-size", "size of each file; renamed ones have at least 1KiB")
	return cmd
}

func (b *benchFlags) read() *cobra.Command {
	w := bench.DefaultRead()
	cmd, f := b.command("read", "Read shuffled samples, streamed shards, and one file that everybody wants", w)
	f.IntVar(&w.Readers, "readers", w.Readers, "concurrent readers")
	f.StringSliceVar(&w.Patterns, "patterns", w.Patterns, "what to read; \"\" only writes the corpus")
	f.DurationVar(&w.Duration, "duration", w.Duration, "length of each pattern")
	f.BoolVar(&w.Once, "once", false, "read everything once instead, as a cold cache needs")
	corpusFlags(f, &w.Corpus)
	return cmd
}

func (b *benchFlags) single() *cobra.Command {
	w := bench.DefaultSingle()
	cmd, f := b.command("single", "Have one client write one large file, and read it back", w)
	f.Var((*byteSize)(&w.Size), "size", "size of the file")
	return cmd
}

func (b *benchFlags) metadata() *cobra.Command {
	w := bench.DefaultMetadata()
	cmd, f := b.command("metadata", "Look up popular and unpopular files, with a few writes among them", w)
	f.IntVar(&w.Workers, "workers", w.Workers, "concurrent workers")
	f.DurationVar(&w.Duration, "duration", w.Duration, "length of the measurement")
	f.Float64Var(&w.Zipf, "zipf", w.Zipf, "exponent of the files' popularity; 0 is uniform")
	f.Float64Var(&w.Writes, "writes", w.Writes, "share of operations that touch, create or delete")
	f.BoolVar(&w.Baseline, "baseline", false, "first measure lookups alone, and compare")
	corpusFlags(f, &w.Corpus)
	return cmd
}

func (b *benchFlags) overwrite() *cobra.Command {
	w := bench.DefaultOverwrite()
	cmd, f := b.command("overwrite", "Make small synced writes into large files", w)
	f.IntVar(&w.Writers, "writers", w.Writers, "concurrent writers")
	f.StringSliceVar(&w.Layouts, "layouts", w.Layouts, "a separate file each, or disjoint ranges of a shared one")
	f.Var((*byteSize)(&w.RangeSize), "range-size", "size of each writer's file or range")
	f.Var((*byteSize)(&w.BlockSize), "block-size", "size of each write")
	f.DurationVar(&w.Duration, "duration", w.Duration, "length of each layout")
	return cmd
}

func (b *benchFlags) replace() *cobra.Command {
	w := bench.DefaultReplace()
	cmd, f := b.command("replace", "Have all writers rename files onto one name, or PUT one key", w)
	f.IntVar(&w.Writers, "writers", w.Writers, "concurrent writers")
	f.DurationVar(&w.Duration, "duration", w.Duration, "length of the measurement")
	f.Var((*byteSize)(&w.FileSize), "file-size", "size of each file")
	return cmd
}

func (b *benchFlags) clean() *cobra.Command {
	return &cobra.Command{
		Use:   "clean DIR...",
		Short: "Delete a corpus that was kept, or what a failed run left",
		Args:  wantArgs(1, math.MaxInt),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			if err := b.load(cmd.Context()); err != nil {
				return err
			}
			return bench.Clean(cmd.Context(), b.Options, dirs)
		},
	}
}

func corpusFlags(f *pflag.FlagSet, c *bench.Corpus) {
	f.StringVar(&c.Name, "corpus", "", "keep the corpus under this `name`, or use the one that has it")
	f.IntVar(&c.Files, "files", c.Files, "small files in the corpus")
	f.Var(sizeOrZero(&c.FileSize), "file-size", "their mean size")
	if c.Shards > 0 {
		f.IntVar(&c.Shards, "shards", c.Shards, "large files in the corpus")
		f.Var((*byteSize)(&c.ShardSize), "shard-size", "their size")
	}
}

func (b *benchFlags) command(name, short string, w bench.Workload) (*cobra.Command, *pflag.FlagSet) {
	cmd := &cobra.Command{Use: name, Short: short, Args: wantArgs(0, 0)}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := b.load(cmd.Context()); err != nil {
			return err
		}
		const headroom = 128 << 20
		prepareHeap(headroom, headroom)
		result, err := bench.Run(cmd.Context(), b.Options, w)
		if errors.Is(err, nfsclient.ErrAccess) {
			return fmt.Errorf("%w; bench acts as root from an unprivileged port, so use 'shoal export add %s --network THIS-HOST --any-port --no-root-squash'; "+
				`to keep it to one directory, name that as "export" in the cluster file`, err, b.Cluster.Export)
		}
		if result == nil {
			return err
		}
		// A failure to clean up does not spoil the figures.
		if b.asJSON {
			if result.Table != nil {
				err = cmp.Or(err, result.Print(os.Stderr))
			}
			return cmp.Or(err, printJSON(result))
		}
		return cmp.Or(err, result.Print(os.Stdout))
	}
	cmd.Flags().SortFlags = false
	return cmd, cmd.Flags()
}

func (b *benchFlags) load(ctx context.Context) (err error) {
	b.Log, b.Progress = os.Stderr, term.IsTerminal(int(os.Stderr.Fd()))
	if b.Protocol == bench.POSIX {
		// The file system need not be Shoal. A cluster file only adds what the nodes have used.
		b.Cluster, _ = clusterfile.Load(b.file)
		return nil
	}
	if b.Cluster, err = loadEndpoints(ctx, b.file); err != nil {
		return err
	}
	if b.Protocol == "s3" && b.Cluster.AccessKey == "" {
		return errors.New("there is no access key; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, as 'shoal key create' prints them")
	}
	return nil
}

// An optionalSize is a byteSize that may be 0.
type optionalSize struct{ *byteSize }

func sizeOrZero(n *int64) optionalSize { return optionalSize{(*byteSize)(n)} }

func (s optionalSize) Set(text string) error {
	if text == "0" {
		*s.byteSize = 0
		return nil
	}
	return s.byteSize.Set(text)
}
