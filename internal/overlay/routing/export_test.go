package routing

// The standards that only this package uses.
var ForMember, ForSurvey = forMember, forSurvey
