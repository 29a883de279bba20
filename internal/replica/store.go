package replica

import (
	"context"
	"errors"
	"time"

	"shoal/internal/pace"
)

// A Store holds objects. A write that has returned is durable, and is seen by all later calls.
type Store interface {
	// Put writes an object.
	Put(ctx context.Context, key string, data []byte) error
	// Create is Put, but fails with ErrKeyExists if there is one.
	Create(ctx context.Context, key string, data []byte) error
	// Get returns up to length bytes of an object, or all of it if length is 0. It fails with ErrNoKey if there is none.
	Get(ctx context.Context, key string, offset, length int64) ([]byte, error)
	// List visits the keys that start with prefix, in order.
	List(ctx context.Context, prefix string, visit func(key string) error) error
	// Delete succeeds if there is no such object.
	Delete(ctx context.Context, key string) error
}

var (
	// These are for a Store to return.
	ErrNoKey     = errors.New("no such object")
	ErrKeyExists = errors.New("the object exists")
	ErrNoAnswer  = errors.New("the store does not answer")
)

// A patientStore reads on through an outage of up to outagePatience. It is for a restore, which cannot be resumed.
type patientStore struct{ Store }

const outagePatience, outagePoll = 5 * time.Minute, 2 * time.Second

func (s patientStore) Get(ctx context.Context, key string, offset, length int64) (data []byte, err error) {
	err = patiently(ctx, func() (err error) {
		data, err = s.Store.Get(ctx, key, offset, length)
		return err
	})
	return data, err
}

func patiently(ctx context.Context, request func() error) error {
	for began := time.Now(); ; {
		err := request()
		if !errors.Is(err, ErrNoAnswer) || time.Since(began) > outagePatience {
			return err
		}
		if err := pace.Sleep(ctx, outagePoll); err != nil {
			return err
		}
	}
}

func ignoring(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}
