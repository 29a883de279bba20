package flow

import (
	"log/slog"
	"net/http"
	"time"
)

const (
	maxHeader     = 64 << 10
	headerTimeout = 30 * time.Second
	idleTimeout   = 5 * time.Minute
	// adminTimeout bounds the reading of a request to an admin port, and the writing of its answer.
	adminTimeout = time.Minute
)

// NewHTTPServer is where every role gets its HTTP servers, so that none lacks bounds. Give it
// a listener from Table.Listen. The handler must bound the time that bodies and answers take.
//
// It speaks HTTP/1 only, since an S3 request is dated by its connection.
func NewHTTPServer(handler http.Handler, logger *slog.Logger) *http.Server {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	server := &http.Server{
		Handler: handler, Protocols: protocols,
		ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeader,
		ErrorLog: slog.NewLogLogger(Throttle(logger).Handler(), slog.LevelWarn),
	}
	MeterHeaders(server)
	return server
}

// NewAdminServer is NewHTTPServer for a port whose requests and answers are all short.
func NewAdminServer(handler http.Handler, logger *slog.Logger) *http.Server {
	server := NewHTTPServer(handler, logger)
	server.ReadTimeout = adminTimeout
	server.WriteTimeout = adminTimeout
	return server
}
