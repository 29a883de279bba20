package frontend

import (
	"context"
	"fmt"
	"math"
	"time"

	"shoal/internal/admin"
	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/lock"
	"shoal/internal/stripe"
	"shoal/internal/txn"
)

// DefaultHints is how many bytes of pages a front-end remembers.
const DefaultHints = 256 << 20

// A Stack is one session and the layers on top of it. All of it ends with the session.
type Stack struct {
	Session *cluster.Session
	DB      *txn.DB
	Data    *stripe.Store
	FS      *fs.FS
	Locks   *lock.Manager
}

// Open joins the cluster and opens every layer. ctx bounds only the opening.
func Open(ctx context.Context, f fabric.Fabric, o cluster.Options, hintBytes int64) (*Stack, error) {
	return OpenWithin(ctx, math.MaxInt64, f, o, hintBytes)
}

// OpenWithin is Open, and gives up if what should be quick takes longer than timeout.
// That leaves out the check of an old cluster's format, which may have to read every record.
func OpenWithin(ctx context.Context, timeout time.Duration, f fabric.Fabric, o cluster.Options, hintBytes int64) (*Stack, error) {
	joining, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	session, err := cluster.Join(joining, f, o)
	if err != nil {
		return nil, err
	}
	s := &Stack{Session: session}
	s.DB, err = txn.Open(joining, session, hintBytes)
	if err == nil {
		err = fs.CheckFormat(ctx, session.Map(), s.DB)
	}
	if err == nil {
		opening, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		s.Data = stripe.Open(session, s.DB)
		s.FS, err = fs.Open(opening, session, s.DB, s.Data)
	}
	if err != nil {
		session.Close()
		return nil, fmt.Errorf("open the namespace: %w", err)
	}
	s.Locks = lock.Open(session, s.DB, s.FS.HasRoom)
	return s, nil
}

// Close ends the session.
func (s *Stack) Close() { s.Session.Close() }

// Layers returns the parts that an operator's tools need.
func (s *Stack) Layers() admin.Layers {
	return admin.Layers{Session: s.Session, DB: s.DB, Data: s.Data, FS: s.FS}
}

func (s *Stack) projectPath(ctx context.Context, project uint64) (string, error) {
	return s.FS.PathOf(ctx, fs.Ino(project))
}
