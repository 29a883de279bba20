package tree

// Move takes the step that a reader of key would take, if its leaf were in the way.
func (t *Tree) Move(key []byte) error {
	ctx := t.session.Context()
	leaf, err := t.current(ctx, target{key: key}, 0, t.cells.Read)
	if err != nil {
		return err
	}
	return t.move(ctx, leaf, key)
}
