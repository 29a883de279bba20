package cluster

import dto "github.com/prometheus/client_model/go"

const HeaderOffset = headerOffset

var CheckPlacement = checkPlacement

// EnableFeatureOfLaterBuild makes a map that this build cannot read.
func EnableFeatureOfLaterBuild(f Feature) Change {
	return Change{apply: func(_ *Session, d *draft) error {
		d.Features = append(KnownFeatures(), f)
		return nil
	}}
}

// UsePageFormatOfLaterBuild makes a map that this build cannot read, although it knows all its features.
func UsePageFormatOfLaterBuild() Change {
	return Change{apply: func(_ *Session, d *draft) error {
		d.Groups[0].PageFormat = 1
		d.Groups[0].Config++
		return nil
	}}
}

// FillWithDeadSessions leaves the map as a loop of crashes does, in which nobody lives to evict.
func FillWithDeadSessions() Change {
	return Change{apply: func(_ *Session, d *draft) error {
		for slot := range uint16(MaxSessions) {
			d.Sessions = append(d.Sessions, SessionInfo{ID: d.NextSession, Slot: slot})
			d.NextSession++
		}
		return nil
	}}
}

// UseUpSessionNumbers leaves the map as days of restarts in a loop do.
func UseUpSessionNumbers() Change {
	return Change{apply: func(_ *Session, d *draft) error {
		d.NextSession = MaxSessionID + 1
		d.Sessions = nil
		return nil
	}}
}

// TrialsHeld counts those of suspects, by all sessions of the process.
func TrialsHeld() int {
	var m dto.Metric
	_ = trials.Write(&m) // A counter's cannot fail.
	return int(m.GetCounter().GetValue())
}

var PassEpoch = (*Session).passEpoch
