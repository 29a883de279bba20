package cluster

const HeaderOffset = headerOffset
