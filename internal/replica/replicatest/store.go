// Package replicatest has a store for copies that lives in memory, and can be made to fail.
package replicatest

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"shoal/internal/replica"
)

// A Store is a replica.Store. The zero value is empty.
type Store struct {
	mu      sync.Mutex
	objects map[string][]byte
	written int
	// before is called ahead of each request.
	before func(isWrite bool, key string) error
}

// Intercept has a function called ahead of each request from now on, unless it is nil. Its error fails the request. It may block.
func (s *Store) Intercept(before func(isWrite bool, key string) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.before = before
}

// Objects returns them all, by their keys. Their bytes are the store's own.
func (s *Store) Objects() map[string][]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.objects)
}

// Written counts the bytes that have ever been put.
func (s *Store) Written() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.written
}

func (s *Store) request(ctx context.Context, isWrite bool, key string, do func() error) error {
	s.mu.Lock()
	before := s.before
	s.mu.Unlock()
	if before != nil {
		if err := before(isWrite, key); err != nil {
			return err
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return do()
}

func (s *Store) put(key string, data []byte) error {
	if s.objects == nil {
		s.objects = map[string][]byte{}
	}
	s.objects[key] = bytes.Clone(data)
	s.written += len(data)
	return nil
}

func (s *Store) Put(ctx context.Context, key string, data []byte) error {
	return s.request(ctx, true, key, func() error { return s.put(key, data) })
}

func (s *Store) Create(ctx context.Context, key string, data []byte) error {
	return s.request(ctx, true, key, func() error {
		if _, exists := s.objects[key]; exists {
			return replica.ErrKeyExists
		}
		return s.put(key, data)
	})
}

func (s *Store) Get(ctx context.Context, key string, offset, length int64) (data []byte, _ error) {
	err := s.request(ctx, false, key, func() error {
		object, exists := s.objects[key]
		if !exists {
			return replica.ErrNoKey
		}
		data = object[min(offset, int64(len(object))):]
		if length > 0 {
			data = data[:min(length, int64(len(data)))]
		}
		data = bytes.Clone(data)
		return nil
	})
	return data, err
}

func (s *Store) List(ctx context.Context, prefix string, visit func(string) error) error {
	var keys []string
	err := s.request(ctx, false, prefix, func() error {
		keys = slices.Sorted(maps.Keys(s.objects))
		return nil
	})
	for _, key := range keys {
		if err == nil && strings.HasPrefix(key, prefix) {
			err = visit(key)
		}
	}
	return err
}

func (s *Store) Delete(ctx context.Context, key string) error {
	return s.request(ctx, true, key, func() error {
		delete(s.objects, key)
		return nil
	})
}
