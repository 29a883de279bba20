package replica

import (
	"context"
	"errors"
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
)

func ignoring(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}
