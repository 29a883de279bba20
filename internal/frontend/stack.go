package frontend

import (
	"context"
	"fmt"
	"time"

	"shoal/internal/admin"
	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/lock"
	"shoal/internal/replica"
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

// OpenWithin is Open, and gives up after timeout.
func OpenWithin(ctx context.Context, timeout time.Duration, f fabric.Fabric, o cluster.Options, hintBytes int64) (*Stack, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return Open(ctx, f, o, hintBytes)
}

// Open joins the cluster and opens every layer. ctx bounds only the opening.
func Open(ctx context.Context, f fabric.Fabric, o cluster.Options, hintBytes int64) (*Stack, error) {
	session, err := cluster.Join(ctx, f, o)
	if err != nil {
		return nil, err
	}
	s := &Stack{Session: session}
	s.DB, err = txn.Open(ctx, session, hintBytes)
	if err == nil {
		s.Data = stripe.Open(session, s.DB)
		s.FS, err = fs.Open(ctx, session, s.DB, s.Data)
	}
	if err != nil {
		session.Close()
		return nil, fmt.Errorf("open the namespace: %w", err)
	}
	s.Locks = lock.Open(session, s.DB, s.FS.HasRoom)
	return s, nil
}

// Close ends the session.
func (s *Stack) Close() {
	s.FS.Close()
	s.Session.Close()
}

// Replicas returns the parts that copy projects to other stores.
func (s *Stack) Replicas() replica.Source {
	return replica.Source{Session: s.Session, DB: s.DB, FS: s.FS}
}

// Layers returns the parts that an operator's tools need.
func (s *Stack) Layers() admin.Layers {
	return admin.Layers{Session: s.Session, DB: s.DB, Data: s.Data, FS: s.FS}
}

func (s *Stack) projectPath(ctx context.Context, project uint64) (string, error) {
	return s.FS.PathOf(ctx, fs.Ino(project))
}
