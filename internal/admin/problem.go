package admin

import (
	"fmt"
	"strings"
)

// A Problem is one kind of thing that is wrong, with all its instances.
type Problem struct {
	Code     Code     `json:"code"`
	Severity Severity `json:"severity"`
	Message  string   `json:"message"`
	Next     string   `json:"next"` // what to do
}

// A Code names a kind of problem. Codes never change, and each has an entry in
// docs/runbook.md.
type Code string

const (
	MetadataLost        Code = "METADATA_LOST"
	DataDamaged         Code = "DATA_DAMAGED"
	ClusterUnreachable  Code = "CLUSTER_UNREACHABLE"
	WrongBuild          Code = "WRONG_BUILD"
	NoQuorum            Code = "NO_QUORUM"
	MapRolledBack       Code = "MAP_ROLLED_BACK"
	HistoryForked       Code = "HISTORY_FORKED"
	MetadataUnavailable Code = "METADATA_UNAVAILABLE"
	DataUnavailable     Code = "DATA_UNAVAILABLE"
	NoFrontend          Code = "NO_FRONTEND"
	EnclosureDown       Code = "ENCLOSURE_DOWN"
	EnclosureSlow       Code = "ENCLOSURE_SLOW"
	ServerDown          Code = "SERVER_DOWN"
	ServerMissing       Code = "SERVER_MISSING"
	ServersDisagree     Code = "SERVERS_DISAGREE"
	DriveHung           Code = "DRIVE_HUNG"
	DriveLost           Code = "DRIVE_LOST"
	DriveMisplaced      Code = "DRIVE_MISPLACED"
	DriveCopied         Code = "DRIVE_COPIED"
	DriveRestarted      Code = "DRIVE_RESTARTED"
	RedundancyReduced   Code = "REDUNDANCY_REDUCED"
	SpareRoomLow        Code = "SPARE_ROOM_LOW"
	RedundancyUnknown   Code = "REDUNDANCY_UNKNOWN"
	RequestsSlow        Code = "REQUESTS_SLOW"
	ClockSkew           Code = "CLOCK_SKEW"
	SpaceFull           Code = "SPACE_FULL"
	HostFull            Code = "HOST_FULL"
	SpaceLow            Code = "SPACE_LOW"
	BufferFull          Code = "BUFFER_FULL"
	FrontendDown        Code = "FRONTEND_DOWN"
	FrontendSlow        Code = "FRONTEND_SLOW"
	AddressVacant       Code = "ADDRESS_VACANT"
	DriveRotted         Code = "DRIVE_ROTTED"
	DriveDraining       Code = "DRIVE_DRAINING"
	UpgradeUnfinished   Code = "UPGRADE_UNFINISHED"
	ProjectCounting     Code = "PROJECT_COUNTING"
	ProjectHoldsTooMuch Code = "PROJECT_HOLDS_TOO_MUCH"
	ProjectTooManyFiles Code = "PROJECT_TOO_MANY_FILES"
	ReplicaBehind       Code = "REPLICA_BEHIND"
	ReplicaFailing      Code = "REPLICA_FAILING"
	SessionsLow         Code = "SESSIONS_LOW"
)

var nextSteps = map[Code]string{
	MetadataLost:        "Old drives may help: read the runbook before swapping any back. 'shoal fsck' lists what is affected.",
	DataDamaged:         "'shoal fsck' names the files. Read the runbook before swapping old drives back: new data is on their replacements.",
	ClusterUnreachable:  "Check that the seeds' servers and enclosures run, and that the key is right.",
	WrongBuild:          "Use the build that the cluster's nodes run. The cluster itself may be well.",
	NoQuorum:            "Start the missing enclosures. If they are gone for good, or a recovery was cut short: 'shoal recover'.",
	MapRolledBack:       "Put the newer drives back. If they are gone for good: 'shoal recover'.",
	HistoryForked:       "Switch off the hardware that was left out of the restore. Read the runbook before you empty it: it has newer data.",
	MetadataUnavailable: "Bring back the missing hardware. If it is gone: 'shoal declare-lost', then 'shoal grow' if room is short.",
	DataUnavailable:     "Bring back the missing enclosures or drives. Do not wipe them.",
	NoFrontend:          "Start a front-end. If one runs, its /healthz says why it does not serve.",
	EnclosureDown:       "Start it and its servers. If it is gone for good, 'shoal drain' removes it.",
	EnclosureSlow:       "Check its machine's load, its links and its drives. It is used again once it is as quick as the others.",
	ServerDown:          "Start the server, or mend the network to it.",
	ServerMissing:       "Start a second server, and name both with 'shoal readdress'.",
	ServersDisagree:     "Stop the server that leads to the wrong machine, then mend its address or its --socket.",
	DriveHung:           "Look at the kernel's log on its machine. It is used again as soon as its disk answers, and is lost after 20 s.",
	DriveLost:           "Its enclosure's log says why. Put a blank drive in its place only if the disk has failed, or retire it with 'shoal drain'.",
	DriveMisplaced:      "Put each drive back where it belongs, or mend the order of --drive. Nothing on them is touched.",
	DriveCopied:         "Front-ends adopt a copy if the other drives suffice. If not, and the originals will never run again: 'shoal adopt DIR' on its machine.",
	DriveRestarted:      "Wait a moment: any running front-end takes the drive back into use.",
	RedundancyReduced:   "The front-ends rebuild by themselves; follow with 'shoal status --watch'.",
	SpareRoomLow:        "Bring back the missing hardware, or add drives with 'shoal grow'.",
	RedundancyUnknown:   "Mend the other problems, or ask again when the cluster is less busy.",
	RequestsSlow:        "Mend the other problems first. The runbook says what each kind of wait means.",
	ClockSkew:           "Synchronise the enclosures' clocks, with chrony for instance.",
	SpaceFull:           "Delete something, free what projects hold with 'shoal trash empty' or 'shoal snapshot delete', or add an enclosure with 'shoal grow'.",
	HostFull:            "Make room on those file systems, or enlarge them. Deleting from Shoal only frees space for reuse.",
	SpaceLow:            "Delete something, free what projects hold with 'shoal trash empty' or 'shoal snapshot delete', or add an enclosure with 'shoal grow'.",
	BufferFull:          "Nothing, unless it lasts: small writes are slower until it has been flushed.",
	FrontendDown:        "Read its log. The others carry on, and evict it if it stays silent.",
	FrontendSlow:        "Check its machine's load, memory and limits. It leaves its clients to the others, if enough of those are well.",
	AddressVacant:       "Start a front-end with --floating-interface; if one runs, read its log.",
	DriveRotted:         "The front-ends verify and mend all of it. If it rots again, retire it with 'shoal drain'.",
	DriveDraining:       "'shoal drain' follows it to the end; with --cancel it keeps the drive.",
	UpgradeUnfinished:   "Restart the other nodes with the new build, one at a time. Then run 'shoal upgrade'.",
	ProjectCounting:     "Nothing: the front-ends finish the count if 'shoal project add' was interrupted.",
	ReplicaBehind:       "See why with 'shoal replicate list'. The front-ends keep trying.",
	ReplicaFailing:      "See why with 'shoal replicate list'. The front-ends keep trying.",
	ProjectHoldsTooMuch: "Let their writers go on with 'shoal trash empty', 'shoal snapshot delete' or 'shoal project add --held-limit'.",
	ProjectTooManyFiles: "Have their teams delete files, empty their trash, delete their snapshots, or raise their quotas with 'shoal project add --quota'.",
	SessionsLow:         "Stop whatever keeps restarting. Once they are gone nothing can join: read the runbook.",
}

// nextStepIfNeeded stands in for that of missing hardware without which something cannot be read.
const nextStepIfNeeded = "Bring it back if you can. Do not wipe or replace it yet: its contents are needed."

// nextStepIfCopied stands in for advice that would give up what the copies hold.
const nextStepIfCopied = "See to DRIVE_COPIED first: the copies may have what is missing."

// some lists a few names, so that a message stays short however large the cluster.
func some(names []string) string {
	const most = 4
	if len(names) <= most {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:most-1], ", "), len(names)-(most-1))
}
