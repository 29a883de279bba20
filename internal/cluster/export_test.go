package cluster

const HeaderOffset = headerOffset

var CheckPlacement = checkPlacement
