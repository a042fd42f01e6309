find_package(pugixml REQUIRED)
kestrel_folder(ground kestrel_link pugixml::pugixml)
