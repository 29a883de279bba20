package enclosure

import (
	"encoding/json"

	"shoal/internal/fabric"
	"shoal/internal/fabric/release"
	"shoal/internal/fabric/wire"
)

// describe returns the answer to wire.Describe.
func (e *Enclosure) describe() []byte {
	description := fabric.Description{Release: release.Version()}
	for _, s := range e.slots {
		drive := fabric.DriveDescription{Path: s.path}
		if failure := s.failure.Load(); failure != nil && s.drive.Load() == nil {
			drive.Error = (*failure).Error()
		}
		description.Drives = append(description.Drives, drive)
	}
	answer, _ := json.Marshal(description) // Strings always encode.
	if len(answer) > wire.MaxDescriptionSize {
		answer, _ = json.Marshal(fabric.Description{Release: description.Release})
	}
	return answer
}
