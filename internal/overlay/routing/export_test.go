package routing

var ForSurvey = forSurvey
