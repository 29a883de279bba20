package costs

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"testing"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/flow"
	"shoal/internal/fs"
	"shoal/internal/nfs"
	"shoal/internal/nfsclient"
)

var ownRecords = flag.Bool("own-records", false, "give each answer that is kept for Linux a record of its own, as before an upgrade")

// A connection carries one machine's NFS calls to a front-end, one at a time and numbered in sequence.
type connection struct {
	net.Conn
	cred  nfsclient.Cred
	xid   uint32
	ended sync.WaitGroup
}

type fromLoopback struct{ net.Conn }

func (fromLoopback) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 700} }

func (s *scene) connect(server *nfs.Server, isLinux bool) *connection {
	near, far := net.Pipe()
	c := &connection{Conn: near, cred: nfsclient.Cred{Machine: "node", IsLinux: isLinux}}
	c.xid = rand.New(rand.NewPCG(s.serial.Add(1), 0)).Uint32()
	c.ended.Go(func() { server.ServeConn(s.Context(), fromLoopback{far}) })
	return c
}

func (c *connection) nextCall() nfsclient.Client {
	c.xid++
	return nfsclient.Client{Transport: c, Cred: c.cred, XID: c.xid}
}

// RoundTrip implements nfsclient.Transport.
func (c *connection) RoundTrip(_ context.Context, call *nfsclient.Call) error {
	const lastFragment, replyHeader = 1 << 31, 24
	message := bytes.NewBuffer(bytes.Clone(call.Message))
	if call.Payload != nil {
		message.ReadFrom(call.Payload)
	}
	mark := lastFragment | uint32(message.Len())
	if _, err := c.Write(append(binary.BigEndian.AppendUint32(nil, mark), message.Bytes()...)); err != nil {
		return err
	}
	if err := binary.Read(c, binary.BigEndian, &mark); err != nil {
		return err
	}
	reply := make([]byte, mark&^lastFragment)
	_, err := io.ReadFull(c, reply)
	call.Reply = reply[replyHeader:]
	return err
}

// Linux's last answers are kept when its connection ends, and its first calls are looked for among those.
func TestAJobOfLinuxClientsCostsLittleMoreThanAnothers(t *testing.T) {
	const writersEach, files, maxExtra = 25, 40, 1.1
	var o clustertest.Options
	if o.Enclosures = 4; *ownRecords {
		o.Without = []cluster.Feature{cluster.LateResends}
	}
	withScene(t, o, 4, func(s *scene) {
		ctx, first := s.Context(), s.frontends[0]
		s.inCrowd(1, 1, func(c *client, _, _ int) { c.Must(c.FS.MakeBoundaries(ctx)) })
		s.Must(nfs.AddExport(ctx, first.DB, first.FS, nfs.Export{Path: "/", Networks: nfs.Loopback()}))
		servers := map[*client]*nfs.Server{}
		for _, c := range s.frontends {
			m := c.Session.Map()
			servers[c] = nfs.NewServer(nfs.Options{
				FS: c.FS, DB: c.DB, Secret: m.Secret, ClusterID: m.ID, Budget: flow.NewBudget(flow.DefaultBudget), Logger: slog.New(slog.DiscardHandler),
			})
		}
		admin := s.connect(servers[first], false)
		defer admin.Close()

		// job returns the ops that a file costs while the job runs, and when it ends.
		job := func(isLinux bool) (running, ending float64) {
			name := s.newName()
			s.Must(first.FS.Widen(ctx, first.make(s.bucket, name, fs.Directory)))
			dir, err := admin.nextCall().Mount(ctx, "/"+bucket+"/"+name)
			s.Must(err)
			conns := make([]*connection, writersEach*len(s.frontends))
			running = s.inCrowd(writersEach, files, func(c *client, writer, turn int) {
				if turn == 0 {
					conns[writer] = s.connect(servers[c], isLinux)
				}
				file, err := conns[writer].nextCall().Create(ctx, dir, s.newName(), nfsclient.SetAttr{})
				s.Must(err)
				_, err = conns[writer].nextCall().Write(ctx, file.Handle, 0, content[:4*kib], nfsclient.FileSync)
				s.Must(err)
			})
			ending = s.inCrowd(writersEach, 1, func(_ *client, writer, _ int) {
				conns[writer].Close()
				conns[writer].ended.Wait()
			})
			return running, ending / files
		}
		job(false)
		plain, _ := job(false)
		for range 2 {
			running, ending := job(true)
			s.Logf("ops a file: %.1f from other clients; from Linux %.1f, and %.1f when its connections end", plain, running, ending)
			if running+ending > maxExtra*plain {
				s.Errorf("a file from Linux takes over %v times the ops", maxExtra)
			}
		}
	})
}
