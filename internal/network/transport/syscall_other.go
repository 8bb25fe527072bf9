//go:build !linux

package transport

import "time"

// replaceBBR has an effect only on Linux.
func replaceBBR(int, time.Duration) {}

// SetAcknowledgementTimeout has an effect only on Linux.
func (s *Stream) SetAcknowledgementTimeout(time.Duration) {}
