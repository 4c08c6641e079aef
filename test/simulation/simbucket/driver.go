package simbucket

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"gocloud.dev/blob/driver"
	"gocloud.dev/gcerrors"
)

// connection implements driver.Bucket for one process.
type connection struct {
	bucket *Bucket
	admit  func() error
}

func (*connection) ErrorCode(err error) gcerrors.ErrorCode {
	switch {
	case errors.Is(err, errNotFound):
		return gcerrors.NotFound
	case errors.Is(err, errExists):
		return gcerrors.FailedPrecondition
	}
	return gcerrors.Unknown
}

func (c *connection) getObject(ctx context.Context, key string) (content []byte, err error) {
	err = c.runRequest(ctx, func(objects Objects) error {
		var exists bool
		if content, exists = objects[key]; !exists {
			return errNotFound
		}
		return nil
	})
	return content, err
}

func (c *connection) Attributes(ctx context.Context, key string) (*driver.Attributes, error) {
	content, err := c.getObject(ctx, key)
	c.bucket.mutex.Lock()
	defer c.bucket.mutex.Unlock()
	return &driver.Attributes{Size: int64(len(content)), ModTime: c.bucket.writeTimes[key]}, err
}

// ListPaged returns a single page.
func (c *connection) ListPaged(ctx context.Context, options *driver.ListOptions) (*driver.ListPage, error) {
	page := &driver.ListPage{}
	err := c.runRequest(ctx, func(objects Objects) error {
		for _, key := range slices.Sorted(maps.Keys(objects)) {
			rest, hasPrefix := strings.CutPrefix(key, options.Prefix)
			entry := &driver.ListObject{Key: key, Size: int64(len(objects[key]))}
			if name, _, isNested := strings.Cut(rest, options.Delimiter); isNested && options.Delimiter != "" {
				entry = &driver.ListObject{Key: options.Prefix + name + options.Delimiter, IsDir: true}
			}
			isRepeated := len(page.Objects) > 0 && page.Objects[len(page.Objects)-1].Key == entry.Key
			if hasPrefix && !isRepeated {
				page.Objects = append(page.Objects, entry)
			}
		}
		return nil
	})
	return page, err
}

func (c *connection) NewRangeReader(ctx context.Context, key string, offset, length int64, _ *driver.ReaderOptions,
) (driver.Reader, error) {
	content, err := c.getObject(ctx, key)
	if err != nil {
		return nil, err
	}
	selected := content[min(offset, int64(len(content))):]
	if length >= 0 {
		selected = selected[:min(length, int64(len(selected)))]
	}
	return &reader{bytes.NewReader(selected), driver.ReaderAttributes{Size: int64(len(content))}}, nil
}

func (c *connection) NewTypedWriter(ctx context.Context, key, _ string, options *driver.WriterOptions,
) (driver.Writer, error) {
	commit := func(content []byte) error {
		return c.runRequest(ctx, func(objects Objects) error {
			if _, exists := objects[key]; exists && options.IfNotExist {
				return errExists
			}
			objects[key] = content
			c.bucket.writeTimes[key] = time.Now()
			return nil
		})
	}
	return &writer{commit: commit}, nil
}

func (c *connection) Copy(ctx context.Context, destinationKey, sourceKey string, _ *driver.CopyOptions) error {
	return c.runRequest(ctx, func(objects Objects) error {
		content, exists := objects[sourceKey]
		if !exists {
			return errNotFound
		}
		objects[destinationKey] = content
		return nil
	})
}

func (c *connection) Delete(ctx context.Context, key string, _ *driver.DeleteOptions) error {
	return c.runRequest(ctx, func(objects Objects) error {
		delete(objects, key)
		return nil
	})
}

func (*connection) SignedURL(context.Context, string, *driver.SignedURLOptions) (string, error) {
	return "", errors.ErrUnsupported
}

func (*connection) As(any) bool             { return false }
func (*connection) ErrorAs(error, any) bool { return false }
func (*connection) Close() error            { return nil }

type reader struct {
	*bytes.Reader
	attributes driver.ReaderAttributes
}

func (r *reader) Attributes() *driver.ReaderAttributes { return &r.attributes }
func (*reader) As(any) bool                            { return false }
func (*reader) Close() error                           { return nil }

// writer creates its object in Close, unless its context has ended.
type writer struct {
	bytes.Buffer
	commit func(content []byte) error
}

func (w *writer) Close() error { return w.commit(w.Bytes()) }
