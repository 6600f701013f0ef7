package membership

func (m *Member) NeedsStrangers() bool { return m.checker.NeedsStrangers() }
