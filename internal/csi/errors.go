package csi

import (
	"context"
	"errors"
	"syscall"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"shoal/internal/csi/volume"
	"shoal/internal/fs"
)

var errorCodes = []struct {
	err  error
	code codes.Code
}{
	{errOtherVolume, codes.NotFound},
	{syscall.ESTALE, codes.NotFound}, // from the mount of a deleted volume
	{volume.ErrConflict, codes.AlreadyExists},
	{volume.ErrTooSmall, codes.OutOfRange},
	{volume.ErrStatic, codes.FailedPrecondition},
	{volume.ErrBusy, codes.Aborted},
	{fs.ErrNoSpace, codes.ResourceExhausted},
	{fs.ErrQuota, codes.ResourceExhausted},
	{fs.ErrTooManySnapshots, codes.ResourceExhausted},
	{fs.ErrInvalid, codes.InvalidArgument},
	{fs.ErrNameTooLong, codes.InvalidArgument},
	{fs.ErrNested, codes.FailedPrecondition},
	{context.DeadlineExceeded, codes.DeadlineExceeded},
}

// withCode gives an error its gRPC code, unless it has one.
func withCode(err error) error {
	if _, hasCode := status.FromError(err); hasCode {
		return err
	}
	if volume.IsGone(err) {
		return status.Error(codes.NotFound, err.Error())
	}
	for _, known := range errorCodes {
		if errors.Is(err, known.err) {
			return status.Error(known.code, err.Error())
		}
	}
	// The call may have taken effect. Kubernetes takes Internal to mean that it has not, and could leak a volume.
	return status.Error(codes.Unavailable, err.Error())
}

func invalid(format string, args ...any) error {
	return status.Errorf(codes.InvalidArgument, format, args...)
}

// require refuses a request that lacks a field.
func require(field, value string) error {
	if value == "" {
		return invalid("the request has no %s", field)
	}
	return nil
}
